# RQ8. An old run renamed over its requeued run's checkpoint

Status: fixed

## How it showed

Independent testing of the fixes for requeued jobs, by a model, at b0f8b60. A Slurm job saved nine checkpoints by rename, and its requeued run saved one. The old run's next rename succeeded.

## Cause

The newest takeover was merged with the old run's last, and the merge belonged to no job.

## Fix

Takeovers of different runs are never merged. The newest is always kept, and so is the last by a restarted run, unless a voter is short of room.
The service has since come to remember restarts [by job](EX17-old-job-looks-like-a-rank.md#what-is-fixed), so no inode needs to.

## Test

`a_later_run_shuts_out_an_earlier_one_however_…` in `crates/node/tests/service/takeovers.rs`.

## Cost

See [RQ7](RQ7-merged-takeovers-cover-a-gap.md).
