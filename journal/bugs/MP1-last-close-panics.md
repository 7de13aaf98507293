# MP1. The mount panicked as a program with unwritten stores exited

Status: fixed

Found by independent testing of the fixes to mappings, by a model, at 55c2ae1.

## How it showed

An `msync` failed, and the program exited while somebody else on the node had the file open for reading. The mount died.

## Cause

The last `O_RDWR` close evicts such pages, in a task. It ran on a thread that was outside the runtime.

## Fix

That thread enters the runtime first.

## Test

[`mp1.py`](../../testing/scenes/tests/mp1.py), played by `as_root_a_mount_outlives_the_last_close_of_unwritten_stores`.

## Cost

None.
