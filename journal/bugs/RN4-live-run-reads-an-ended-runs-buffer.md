# RN4. A live run read an ended run's buffered write

Status: fixed

Found by independent testing of the fixes for requeued jobs, by a model, at 55c2ae1, with Slurm's variables set by hand.

## How it showed

A new rank with no restart count ran on the old rank's node. It read the old rank's buffered write over its own synced bytes, until that was dropped.

## Cause

The mount ended an earlier run on its own node only if that had a lower count.

## Fix

It goes by start times alone where both are known (`precedes` in `client/src/session/job_runs.rs`).

## Test

`start_times_order_two_runs_…` in `crates/node/tests/service/takeovers.rs`.

## Cost

None is known.
