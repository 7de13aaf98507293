# RN5. Queued calls of `fallocate` each took a whole deadline

Status: fixed

Found by independent testing of the fixes to deadlines, by a model, at 55c2ae1.

## How it showed

Sixteen ranks on one node called `posix_fallocate` on one file while half of the servers were paused. After nine deadlines, half of them still waited.

## Cause

The kernel first asks for the file's capabilities, and goes on whatever the answer. The mount carried a call's wait past that question only if it had not timed out, as suits [a truncate](EX11-truncate-has-no-deadline.md).

## Fix

After a time-out, the wait is carried on to an `fallocate` too.

## Test

[`rn5.py`](../../testing/scenes/tests/rn5.py), played by `as_root_queued_fallocates_end_by_their_deadline`.

## Cost

None.
