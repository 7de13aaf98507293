# EX3. Two old disks undo a synced write

Status: partly fixed. It remains while the metadata service is down.

## Who found it

Independent testing of the documented limits, by a model, at e16078b.

## How it shows

At 2+2, one member is down, and two others cannot reach the metadata service. A write is synced on those two and the fourth. The two then go back to snapshots from before it, anchors included.
While the fourth reboots, reads give the old bytes with no error. Once it is back they give `EIO`. 3 of 3 runs.

## Cause

A write returns once k + 1 members have it, and any m + 1 restarted members are a witness set (`protocol/src/quorum.rs`). Nothing else knows of the write until its holders report to the service.
[old-disks.md](../old-disks.md) names a fix, and declined its price for every write.

## Fix

`fsync`, `syncfs` and `O_DSYNC` writes wait until k + 2 members hold each earlier write firmly or have its mark. If a member is down or slow, the client has the service commit the holders' positions instead.
Both old disks are then recognised, and reads fail. [synced-evidence.md](../synced-evidence.md) has the options, and [what is left](../synced-evidence.md#what-is-left).

## Test

In `sim/src/scenarios/old_disks.rs`: `two_old_disks_hide_no_write_that_was_synced_just_before`, whose scene catches the sabotage `SyncWithoutEvidence`; `a_sync_needs_the_service_only_…`; and `known_bug_ex3_…` for what is left.
On real processes, [`ex3.py`](../../testing/scenes/tests/ex3.py), `every_way_to_sync_…` and `a_guest_cannot_make_a_sound_disk_count_as_old`.

## Cost

A healthy `fsync` after offers takes a round and a disk sync on each server that has them, where it took nothing. Beside a slow member it waits at least 250 ms, until that member is known to be slow.
While a member is down or slow, each `fsync` takes a commit of the service, which a node's concurrent calls share. A guest's staged write waits for its k + 2nd holder. Nothing was timed.

**Second reading, by a model.** Agreed for four servers, where the brief's checkpoint must go on with nobody left to hold evidence. Not agreed for larger clusters: positions on other servers would narrow it at no cost in availability, and were not tried.
