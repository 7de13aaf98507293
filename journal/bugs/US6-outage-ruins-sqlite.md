# US6. After an outage, SQLite lost synced commits

Status: fixed

Found by independent testing of users' programs, by a model, at 8ec5ccb. The report was lost, so the case was staged again from one line.

## How it showed

Two of four servers were paused for longer than the mount's deadline, while a connection in WAL mode was idle. It kept its locks, and went on afterwards. No call failed, and 10 of 30 commits were gone.

## Cause

The lapse evicted the dirty pages of the WAL index, and their write-back failed at the deadline. The rest is as in [US7](US7-full-cluster-ruins-sqlite.md).

Two more ways were found by reading. The kernel reports a failed write-back once, so a second `msync` vouched for stores that were gone.
And [PG1's rule](PG1-refused-write-back-ruins-sqlite.md) took no descriptor for healthy while somebody else's lost lock stopped the whole mount, though those work again afterwards.

## Fix

That of US7. A refused page now goes back in silence only if every `O_RDWR` descriptor is itself fenced or has lost a lock.

## Test

`as_root_mapped_stores_and_sqlite_commits_outlast_an_outage` plays [`us6.py`](../../testing/scenes/tests/us6.py), with a second `msync`. The case of somebody else's lock has no test.

## Cost

See US7.
