# RN2. A later run with no restart count does not end the first

Status: fixed

Found by independent testing of the fixes for requeued jobs, by a model, at 55c2ae1, with Slurm's variables set by hand.

## How it showed

The new run's script changed nothing, and its ranks had only `SLURM_JOB_START_TIME`, as under `srun --export=NONE`. The first run's rank then overwrote their synced checkpoint.

## Cause

The service kept a row only for a job that had shown a restart count, so it had no start time to compare (`meta/src/namespace/runs.rs`). Without that, the runs were judged by their leases, as in [EX17](EX17-old-job-looks-like-a-rank.md).

## Fix

Start times now order the runs wherever both have one (`RunRank` in `protocol/src/namespace/origin.rs`). Every job with a start time gets a row at its first change.
First runs have a table of their own, with 1,024 rows a user, so that a job array cannot push out the restarted jobs. A job that has lost its row gets it back with its next change. A file's row has the start time too, so its fence needs neither table.

That rule reaches jobs that were never requeued, so we read Slurm's source for live runs that show two start times. There are two, and the mount ignores the variable in both (`fuse/src/caller/run_bindings.rs`):

| case | how the mount knows |
|---|---|
| The parts of a heterogeneous job share `SLURM_JOB_ID`, but each has its own start time. | `SLURM_HET_SIZE` is set. |
| `salloc` sets no start time, so its shell keeps that of the job in which it was called. | The nearest ancestor outside the job has the same one. |

None of this was run under Slurm. It does not close [RQ11](RQ11-first-runs-daemon-joins-the-later-run.md) or [CT1](CT1-live-run-lacks-its-restart-count.md), whose remainders have no start time.

## Test

`a_later_run_with_no_restart_count_…` in `crates/node/tests/service/takeovers.rs`, and [`rn2.py`](../../testing/scenes/tests/rn2.py) on real processes.

## Cost

A job's first change adds a row, and reads up to 1,024. The mount reads one more environment. Neither was timed.
A heterogeneous job is judged by its counts alone. An orphan of such an `salloc` shell is taken for an earlier run, and gets `EIO`.
