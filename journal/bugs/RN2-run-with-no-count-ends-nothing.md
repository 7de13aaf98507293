# RN2. A later run with no restart count does not end the first

Status: open

Found by independent testing of the fixes for requeued jobs, by a model, at 55c2ae1, with Slurm's variables set by hand.

## How it showed

The new run's script changed nothing, and its ranks had only `SLURM_JOB_START_TIME`, as under `srun --export=NONE`. The first run's rank then overwrote their synced checkpoint.

## Cause

The service keeps a row only for a job that has shown a restart count, so it has no start time to compare (`meta/src/namespace/runs.rs`). Without that, the runs are judged by their leases, as in [EX17](EX17-old-job-looks-like-a-rank.md).

## What is left to try

Nothing was built. A row for every job with a start time would order the runs. But a user has 4,096 rows, and one job array would push out those of restarted jobs, so first runs need rows of their own that expire.

## Test

`known_bug_rn2_…` in `crates/node/tests/service/takeovers.rs`.
