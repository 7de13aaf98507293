# KE8. Two nodes got the same exclusive lock, if it counted from `SEEK_END`

Status: fixed, but for [two corners that have no test](#what-is-left)

Found by independent testing of the kernel's part, by a model, at e16078b.

## How it showed

Node B changed the size of a file that A had open. Both then locked the last record, and both were granted. A's lock lay at the old end.

## Cause

The kernel turns `SEEK_END` into offsets by its own size. The mount corrected them only if that was far.

## Fix

The mount reads the caller's `struct flock`, and measures the file if it counts from the end (`fuse/src/kernel/size/lock_ranges.rs`). That covers tests, unlocks, negative lengths and the locks of open file descriptions.

For an untraced caller the size is far, or [follows the file's end](../blind-mounts.md). If it may not have, as after a pause, a lock gives `ENOLCK` if the size has changed, and succeeds when it is repeated.
The first fix did not follow the end. It refused ranges near the old end, and took the others as given (DI5).

## What is left

- That first fix still serves a 32-bit ARM call on a mount that sees all others. Those of x86 are [decoded](PG6-32-bit-lock-from-an-old-end.md).
- An unlock is never refused. So one that counts from the end during a pause lies at the old end.

## Test

`a_range_is_counted_from_the_true_end_after_another_mount_has_moved_that`, `as_root_so_it_is_for_an_untraced_caller`, the two `as_root_an_unseen_lock_…`, and [`ke8.py`](../../testing/scenes/tests/ke8.py).

## Cost

Each `fcntl` lock takes a look at its caller. After a pause, an untraced one may be refused even if it counted from the start. Not measured.
