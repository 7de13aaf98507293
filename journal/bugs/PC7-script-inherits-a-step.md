# PC7. A batch script that inherited a step is refused its own checkpoint

Status: fixed

Found by independent testing, by a model, at 651906b3, with Slurm's variables set by hand.

## How it showed

A job had been submitted from `srun --pty bash`. After its script's node had lapsed, the script got `EIO` from `mv` on a file that its step had saved.

## Cause

`sbatch` passes `SLURM_STEP_ID` on, so the script looked like an earlier step.

## Fix

A child of Slurm's daemon for batch scripts [is in no step](../finding-a-callers-run.md#the-inherited-step). The scene that found the bug had no such parent, and still fails: without one, it is the same as an earlier step's hung rank, which must be refused.

## Test

[`pc7.py`](../../testing/scenes/tests/pc7.py) is that scene with the parent added.
