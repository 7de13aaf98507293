# KE8. Two nodes got the same exclusive lock, if it counted from `SEEK_END`

Status: open, for [some locks of untraced callers](#what-is-left). It is fixed for the rest.

Found by independent testing of the kernel's part, by a model, at e16078b.

## How it showed

Node B changed the size of a file that A had open. Both then locked the last record, and both were granted. A's lock lay at the old end.

## Cause

The kernel turns `SEEK_END` into offsets by its own size. The mount corrected them only if that was far.

## Fix

The mount reads the caller's `struct flock`, and measures the file if it counts from the end (`fuse/src/kernel/size/lock_ranges.rs`). That covers tests, unlocks, negative lengths and the locks of open file descriptions.

For an untraced caller the size is normally far. It is near while the file is mapped or open for appending. A lock that could then mean two things gives `ENOLCK` if the kernel's size is out of date, and succeeds when it is repeated.

## What is left

A request for bytes 90 to 99 is the same whether its caller gave 90, or -10 from an old size of 100. Locking both meanings would not do, because an unlock is as ambiguous, and would release too much or too little.
So for an untraced caller with a near size, the mount can only refuse or take the offsets as given. It takes them as given where a refusal would stop ordinary programs:

- for a range that starts beyond the old end, over 1 MiB before it, or in the first half of the file (DI5);
- for a node's only writer under `ulimit -f`, and in the instant after a resize or a seek to the end, because MPI-IO ends the job if a lock is refused.

The kernel itself gives `EINVAL` for a range that would start before byte 0 by its old size.

## Test

`a_range_is_counted_from_the_true_end_after_another_mount_has_moved_that` and `as_root_so_it_is_for_an_untraced_caller_or_else_it_is_refused_once`. For what is left, `known_bug_ke8_…` plays [`ke8.py`](../../testing/scenes/tests/ke8.py).

## Cost

Each `fcntl` lock takes a look at its caller. For an untraced one on an appended or mapped file, it takes a measurement instead, and may be refused even if it counted from the start. Not measured.
