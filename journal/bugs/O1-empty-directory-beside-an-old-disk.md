# O1: an old disk beside an empty directory gives old bytes

Status: fixed

## How it showed

At 1+2, a write was on A and B. B came back with an old disk, and A started before its disk was mounted, or was removed while it was slow to return.
Files read as they were before the write, and A's disk freed the only copy when it was back.

## Cause

A new id at a known address, or any `server remove`, made the old server lost. Its successor then counted as blank, and a blank member beside two that have
restarted is a witness set. That is sound only if the blank member is the group's one loss.

## Fix

Only an operator makes a server lost. A newcomer at its address is admitted, and the old server is merely silent, so the successor waits. A stand-in is not seated in a group
that has no witness set, because the group would then wait for the stand-in once the real disk was back. Plain removal is refused here: see O3.
A successor now waits for each former that is not lost. Before, one lost former ended the wait for all of them.

## Test

`an_empty_directory_beside_an_old_disk_gives_no_old_bytes` and `a_server_is_not_removed_while_the_others_may_include_an_old_disk` in `testing/sim/src/scenarios/removals.rs`.
The model has `removal-*` and `without-removal-checks`. Drawn seeds have the fault `Unmounted`.

## Cost

Now waiting for an operator's `server remove --force`: a server that comes back wiped while the others restart. The writes in doubt wait. At 1+2 its groups did too, which was [A12](A12-three-copies-wait-after-one-loss.md).
The old id stays in `status` until it is removed. Server rows and `ServerStatus` have new fields.
