# D15. A preloaded write failed because someone took a lock

Status: fixed

## How it showed

With no fault, a preloaded write gave `EIO` if another process on the node locked the file just as it began.

## Cause

A file's first write beyond its first chunk asks the mount for a second capability. A lock on the node stops capabilities, and that refusal was taken for a failure.

## Fix

Nothing has been sent by then, so the call is made with `pwrite` through the kernel, at the range that it has claimed. A long call also goes on
fetching news of groups that have moved while capabilities are refused.

## Test

`a_write_succeeds_though_a_lock_is_taken_while_it_announces_that_the_file_has_grown`.

## Cost

None.
