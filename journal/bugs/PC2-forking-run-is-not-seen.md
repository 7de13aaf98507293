# PC2. An earlier run that is forking renames over its successor

Status: fixed

Found by independent testing, by a model, at 651906b3, with Slurm's variables set by hand.

## How it showed

One thread of the first run renamed its file over the second run's checkpoint, while another forked with the page tables of 64 GiB.

## Cause

The look at its environment waited for the fork's lock, gave up after 250 ms, and counted as "in no job".

## Fix

A process is [bound to its run once](../finding-a-callers-run.md), and a look that fails makes the change fail.

## Test

[`pc2.py`](../../testing/scenes/tests/pc2.py), and `a_caller_that_could_not_be_looked_at_…` in `crates/node/tests/service/job_steps.rs`.
