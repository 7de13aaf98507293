# RN3. An inherited restart count locked the live run out, or let the old one through

Status: fixed

Found by independent testing of the fixes for requeued jobs, by a model, at 55c2ae1, with Slurm's variables set by hand.

## How it showed

`sbatch` passes `SLURM_RESTART_COUNT` on to the next job of a chain. When that was requeued, its count fell to 1, and every change gave `EIO`. If it had inherited 1, the first run overwrote the second.

## Cause

Counts were trusted even where start times contradicted them.

## Fix

Where both runs have a start time, that orders them (`count_by_start` in `meta/src/namespace/runs.rs`). Before Slurm 23.02 there is none, so a script must unset the count before it submits a job.

## Test

`start_times_order_two_runs_…` in `crates/node/tests/service/takeovers.rs`.

## Cost

None is known.
