# CT1. A requeued job's process gets `EIO` if it lacks `SLURM_RESTART_COUNT`

Status: partly fixed. It is left where Slurm gives no start time

## Who found it

Independent testing of the clients and connectors, by a model, at e7a6d55.

## How it showed

With the variables set by hand, such a process could change nothing, and the batch script fenced its descriptors.

## Cause

A missing count was taken for the first run.

## Fix

A process with the latest run's `SLURM_JOB_START_TIME` belongs to that run, and its descriptors are not fenced ([RQ11](RQ11-first-runs-daemon-joins-the-later-run.md)). With no start time, it belongs there if it joined the job after that run's first changer.

## What is left

One with neither variable that joined before that changer is refused. No rule can let it in: a process of the first run has the same variables, and also began earlier, and it must be refused.

We tried counting every process without a count into the latest run. The first run then got through in three tests, such as `a_later_run_of_a_slurm_job_shuts_out_…`, so that was undone.

## Test

`slurms_start_time_decides_…` in `crates/node/tests/service/takeovers.rs`. `known_bug_ct1_…` plays [`ct1.py`](../../testing/scenes/tests/ct1.py), which has what is left.

**Second reading, by a model.** Agreed. To let that process in lets the first run in, and the choice keeps the bytes.
