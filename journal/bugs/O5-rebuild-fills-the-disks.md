# O5: a long reboot starts a rebuild that fills the other disks

Status: fixed

## How it showed

Six servers were 86% full, and one took 80 s to reboot. The others went to 100% and stayed there, and writes failed with ENOSPC.

## Cause

Successors were chosen with no look at their room, and healing went on to the last free byte.

## Fix

A successor is seated only if the seat, with what it already owes, leaves a twentieth of its disk free. Otherwise the member stays down, and `status` says that there is no room.
If writes wait, one successor is seated whatever its room. A seat's size is only an estimate, so a rebuild also stops at that line, and rescues at a fortieth.
The first fix let rescues fill a disk, which at one parity takes one reboot, and looked at the room only before it fetched a fragment, so that those on their way overran the line.
It also forgot that the ballast doubles as a disk fills, which took a small disk past the line in about one run in eight.
The ballast later gained a part for copying the row log, which was not counted at first, and so hid the doubling again.

## Test

`no_rebuild_starts_that_would_fill_a_disk_unless_writes_wait_for_it` in `crates/meta/src/cluster/tests/groups.rs`.
`crates/node/tests/service/rebuilds.rs` has both limits on healing.

## Cost

A nearly full cluster stays degraded until the server returns, files are deleted or servers are added. A drain stops at the same line. With m members out, records that do not fit stay without a spare fragment.

The line binds rescues, and not the voters. When two voters of six servers were lost and another was made beside the rescues, one seed ended with that disk 100% full. It had 12 MiB, of which 859 KiB were free.
Rescues took 399 KiB, and stopped 245 KiB short of their line. The new voter's files then took over 576 KiB, and the server's ballast doubled. A voter may use the reserve, and on a disk of 100 GiB the fortieth alone is 2.5 GiB.
`a_new_voter_fits_on_a_disk_that_rescues_are_filling` demands that rescues keep to their line there, that no other disk fills, and what is promised of full servers: the voter is seated, every file can be read and deleted, and writes then succeed.
