# EX5. A synced append lands in the middle of a file, and is overwritten

Status: open

## Who found it

Independent testing of the documented limits, by a model, at e16078b.

## How it shows

A mount runs in a container, so it cannot see its callers. A process has a file open twice, once with `O_APPEND`. Another node writes beyond a gap. The process's `RWF_APPEND` through its other descriptor lands in that gap,
and the other node's next write replaces it. 2 of 2 runs.

## Cause

A FUSE request does not carry `RWF_APPEND` ([D4](D4-append-flags.md)). Beside an `O_APPEND` descriptor the kernel keeps a near size, so the append looks like a plain write at the old end, and `fuse/src/kernel/append/placement.rs` guesses that it is one.

## Proposed fix

A mount that cannot see its callers keeps a near size only while no other node has the file open for writing. Where both are needed, the later open gives `ETXTBSY`.
On such mounts, that refuses a reader or a plain writer beside `>>` while a second node writes the file.

It was not reached, so nothing has been tried.

## Test

`known_bug_ex5_…` plays [`ex5.py`](../../testing/scenes/tests/ex5.py).
