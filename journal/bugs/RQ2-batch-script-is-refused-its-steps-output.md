# RQ2. A batch script could not delete its own step's output

Status: fixed

## How it showed

Independent testing of the fixes for requeued jobs, by a model, at b0f8b60. The batch host was cut off for 26 s while a rank elsewhere made a file. The script's `gzip` of it gave `EIO`.

## Cause

Only processes of the same step counted as one job.

## Fix

Within one run of a job, only a later step can be an earlier step's successor.

## Test

`a_batch_script_may_delete_…` in `crates/node/tests/service/takeovers.rs`.

## Cost

An abandoned step can change what the batch script itself made in the gap.
