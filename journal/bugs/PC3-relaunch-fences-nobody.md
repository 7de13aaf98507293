# PC3. A hung rank overwrites the checkpoint of its script's next launch

Status: fixed

Found by independent testing, by a model, at 651906b3, with Slurm's variables set by hand.

## How it showed

A node hung, and 25 s later the script launched its model again, with rank 0 as its own child. The hung rank then woke and wrote over the synced checkpoint.

## Cause

The new rank 0 passed for the old one, so it fenced nobody. It was then a live writer, which kept the new step's ranks from fencing.

## Fix

An opener is [compared with the silent writer](../fencing-by-step.md), and a later step fences even beside live writers.

## Test

`the_next_launchs_rank_0_…` and `a_later_step_fences_…` in `crates/node/tests/service/job_steps.rs`.
