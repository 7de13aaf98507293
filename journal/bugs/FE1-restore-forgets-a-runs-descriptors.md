# FE1. After a restore, a job's first run overwrote its second through an open descriptor

Status: fixed

Found by independent testing of the fixes for restores, by a model, just after that of [FC5](FC5-restore-revives-a-requeued-run.md).

## How it showed

A run opened its checkpoint after the backup, and kept it open through a restore. The job was requeued, before or after that restore, and the second run rewrote the file. The first run's next write succeeded.

## Cause

The table of the runs that write each file goes back with the backup. Writers were resumed without their runs, so the second run found nobody to fence.

## Fix

After a restore, a mount names its open runs before its new lease comes into use (`ResumeRuns`). The service notes them again, and the mount ends those that are over.

## Test

[`fe1.py`](../../testing/scenes/tests/fe1.py) and [`fe1_before.py`](../../testing/scenes/tests/fe1_before.py), played from `fixed_bugs.rs`.

## Cost

One more commit after a restore, for each mount on which a Slurm job writes. A run that is over then loses all its descriptors for writing, even on files that no later run has opened.
