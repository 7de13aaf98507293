# RQ11. A first run's daemon counts as part of the requeued run

Status: partly fixed. It is left where Slurm gives no start time, and its prolog does not run `end-run`

## Who found it

Reading, while [CT2](CT2-earlier-run-escapes-by-setsid.md) was fixed.

## How it showed

After the later run had saved, the first run started a process that had no parent in the job. Its `mv tmp checkpoint` succeeded.

## Cause

A first run has no `SLURM_RESTART_COUNT`. A process without one was dated by its oldest ancestor in the job, for the sake of [CT1](CT1-live-run-lacks-its-restart-count.md).

## Fix

Since 23.02, Slurm gives each run a `SLURM_JOB_START_TIME`. If the process and the latest run both have one, that decides (`meta/src/namespace/runs.rs`). It was tested with the variables set by hand, and not under Slurm.

[`end-run --earlier`](../ending-runs.md) stops the daemon with no start time too, at the price of `EIO` for a login that looks the same.

## What is left

With no start time, such a daemon has the same variables, parents and age as a login to the later run's node. To refuse it is to bring back CT1 for every such process. After a lapse it is still judged as any other process of its session.

That was built and undone. The daemon was refused, and so was the login in `an_earlier_run_can_change_nothing_…`. Ordering runs by start time alone ([RN2](RN2-run-with-no-count-ends-nothing.md)) does not reach this case.

## Test

`slurms_start_time_decides_…` and `known_bug_rq11_…` in `crates/node/tests/service/takeovers.rs`, and [`rq11.py`](../../testing/scenes/tests/rq11.py) on real processes.

## Cost

A few bytes in each change that a job makes.

**Second reading, by a model.** Agreed that the daemon and the login look alike. Not agreed with the choice: the undone fix ended a loss of data at the price of `EIO` for a login. RQ1, RQ3 and CT1 keep the bytes in the same dilemma.
