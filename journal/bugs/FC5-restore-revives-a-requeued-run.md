# FC5. A restore revived a requeued job's ended run

Status: fixed

Found by independent testing of the operator's tools, by a model, at 7b02332.

## How it showed

A job's first run lived on, on a node that kept its lease. The second rewrote the checkpoint, and the first got `EIO`. After a restore of an earlier backup, the first overwrote the second's checkpoint.

## Cause

The table of jobs' latest runs goes back with the backup. The fix of [OR2](OR2-restore-forgets-takeovers.md) has the servers note only lapses.

## Fix

They also note the latest 256 restarts of jobs, before a restarted job's first change is answered. A restored service takes each for a change by that run (`meta/src/namespace/old_sessions.rs`).

If more jobs than that were requeued since the backup, the earlier ones' old runs are refused only from their later runs' next changes on.

## Test

`as_root_a_restore_revives_no_earlier_run_of_a_requeued_job` plays [`fc5.py`](../../testing/scenes/tests/fc5.py).

## Cost

A requeued job's first change waits for a sync on half of the servers, for 1 s at most. Each server keeps a row of up to about 15 kB. Not measured.
