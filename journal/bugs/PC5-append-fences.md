# PC5. A script's append to a log fences its own rank

Status: fixed

Found by independent testing, by a model, at 651906b3, with Slurm's variables set by hand.

## How it showed

A node was cut off for 24 s, and the batch script appended a line to a log that a rank there had open. The rank then got `EIO`.

## Cause

An open for appending took the file over, though it can undo nothing.

## Fix

It [fences nobody](../fencing-by-step.md#appends), and keeps nobody else from fencing.

## Test

The two `an_append_…` in `crates/node/tests/service/job_steps.rs`.
