# EX3. Two old disks undo a synced write

Status: open

## Who found it

Independent testing of the documented limits, by a model, at e16078b.

## How it shows

At 2+2, one member is down, and two others cannot reach the metadata service. A write is synced on those two and the fourth. The two then go back to snapshots from before it, anchors included.
While the fourth reboots, reads give the old bytes with no error. Once it is back they give `EIO`. 3 of 3 runs.

## Cause

A write returns once k + 1 members have it, and any m + 1 restarted members are a witness set (`protocol/src/quorum.rs`). Nothing else knows of the write until its holders report to the service.
[old-disks.md](../old-disks.md) names a fix, and declined its price for every write.

## Proposed fix

Pay that price for each `fsync` and `close` only. They return once k + 2 members have marked every earlier write, so that any m + 1 include three holders. If a member is down, they have the service commit the holders' positions instead, as locks do.
That costs a round, and a degraded `fsync` would wait while the service is down. It must also cover `O_SYNC`, the C API and the preload library.

It was not reached, so nothing has been tried.

## Test

`known_bug_ex3_…` plays [`ex3.py`](../../testing/scenes/tests/ex3.py).
