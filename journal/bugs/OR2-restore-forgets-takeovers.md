# OR2. A restore lets a paused old job overwrite its successor's file

Status: fixed

Found by independent testing of the operator's tools, by a model, at e7a6d55.

## How it showed

A node was paused, a new job rewrote its file, and an earlier backup was restored. The old job woke, opened the file with `O_TRUNC`, and succeeded.

## Cause

The table of takeovers goes back with the backup, and a missing row counts as none.

## Fix

Before a lapsed lease's files pass on, the storage servers note the position of the lapse. A restored service learns those notes. It refuses every change to an older file by a session whose gap reaches from before such a lapse
into the forgotten time (`meta/src/namespace/old_sessions.rs`). A session that lost its lease only with the service has heard of every lapse, and goes on.

Asking the servers when the file was last written was reasoned through, and not built. A live job's ranks write on while the service is down, and would be taken for its successor.

The lapses that a restore itself causes are not noted. So a job that sleeps through one restore is not refused after a second one, which forgets a takeover from between the two, unless some other lease has lapsed since the job fell silent.

## Test

`as_root_a_restore_lets_no_old_job_overwrite_its_successor` plays [`or2.py`](../../testing/scenes/tests/or2.py).

## Cost

Such a session gets `EIO` even on files that nobody took, as does a live one if another lease lapsed in the service's last seconds, or between two restores of one backup. Each batch of lapses waits for a sync on half of the servers, for 1 s at most. Not measured.
