# CT14. Under `stripeline run`, `sync_file_range` took `fsync`'s error

Status: fixed

Found by independent testing of the clients and connectors, by a model, at e7a6d55.

## How it showed

It was found by reading. Other bytes take the place of a failed write, and the program calls `sync_file_range` as a hint, ignoring its result. The `fsync` after it succeeded.

## Cause

The library implements that call with `fdatasync`, which counted as the one report of the failure.

## Fix

It first asks the mount for the error that is kept for `fsync`. If there is one, it returns that and leaves it in place.

## Test

`sync_file_range_leaves_a_failure_for_fsync_to_report`.

## Cost

One more ioctl for each call that waits. A failure that another thread causes between that and the `fdatasync` is still reported only there.
