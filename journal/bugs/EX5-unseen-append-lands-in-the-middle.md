# EX5. A synced append lands in the middle of a file, and is overwritten

Status: fixed

## Who found it

Independent testing of the documented limits, by a model, at e16078b.

## How it shows

A mount runs in a container, so it cannot see its callers. A process has a file open twice, once with `O_APPEND`. Another node writes beyond a gap. The process's `RWF_APPEND` through its other descriptor lands in that gap,
and the other node's next write replaces it. 2 of 2 runs.

## Cause

A FUSE request does not carry `RWF_APPEND` ([D4](D4-append-flags.md)). Beside an `O_APPEND` descriptor the kernel keeps a near size, so the append looks like a plain write at the old end, and `fuse/src/kernel/append/placement.rs` guesses that it is one.

## Fix

A blind mount's near size now [follows the file's end](../blind-mounts.md). An append that still finds a gap took its offset before the other write returned, so it counts as the earlier of the two.
If other nodes have stopped waiting for the mount, such a write gives `EBUSY`, and succeeds when it is repeated.

## Test

`as_root_an_unseen_append_lands_after_…` and `as_root_an_unseen_append_that_was_placed_…` in `cli/tests/cluster/mounted/blind.rs`, and [`ex5.py`](../../testing/scenes/tests/ex5.py).

## Cost

That of the push. A plain write at exactly the old end gets that `EBUSY` too.
