# PC4. A rank is fenced by a rank of its own step

Status: fixed

Found by independent testing, by a model, at 651906b3, with Slurm's variables set by hand.

## How it showed

A node was cut off for 24 s, and another rank of the same step opened the checkpoint. The first then got `EIO`.

## Cause

The opener was compared with the file's last sole writer, a rank 0 with no step.

## Fix

It is [compared with the silent writer](../fencing-by-step.md).

## Test

`a_rank_neither_waits_for_its_own_step_…` in `crates/node/tests/service/job_steps.rs`.
