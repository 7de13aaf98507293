# PC1. An earlier run that sets its title overwrites its successor

Status: fixed

Found by independent testing, by a model, at 651906b3, with Slurm's variables set by hand.

## How it showed

A requeued job's first run, a Perl program that had set `$0`, wrote or renamed over the second run's synced checkpoint.

## Cause

A title overwrites the memory that `/proc/PID/environ` shows, and the mount took that for a process in no job.

## Fix

The mount then [reads what `getenv` reads](../finding-a-callers-run.md), and remembers the answer.

## Test

[`pc1.py`](../../testing/scenes/tests/pc1.py), and the tests in `fuse/src/caller/run_bindings.rs`.
