# D42. A killed write outlived a truncate to the same size

Status: partly fixed

## How it showed

A writer was killed while its record waited at paused servers. On a mount that could not see its callers, a program then truncated the file to the one byte that it had, and the servers resumed.
The call succeeded, and the file had 4,000,001 bytes. That was 11 runs of 15 before every write was staged, and 1 of 12 since, with the pause moved to the second round.

## Cause

Such a truncate may be the kernel's rollback ([D1](D1-failed-async-write-truncates.md)), so it changes nothing if the size has moved since the announcement. That is right if a live writer has moved it.
But a write that had failed before the call must be cut off, and the mount cannot tell the two apart.

## Fix

Any mount now takes an announcement for proof if it knows the caller's thread, and that thread is in another call than `removexattr` or lacks `CAP_SETFCAP`. The truncate is then always carried out. That covers a user's own mount.

**Still open** for callers in another process namespace, and for a root that cannot be traced. To carry the truncate out would let a rollback erase saved bytes, which is worse. To refuse it would fail programs that truncate beside a live writer.

A fix is left to try: raise a bar before the announcement's measure, so that the size cannot move until the truncate comes. A client would need a way to lift a bar at once, because `fallocate`, `chown` and copies are announced too.

## Test

`as_root_an_untraced_users_truncate_…` and `known_bug_d42_…` in `cli/tests/cluster/mounted/rollbacks.rs`.

## Cost

One look at `/proc` for each such announcement, in place of a `stat`.
