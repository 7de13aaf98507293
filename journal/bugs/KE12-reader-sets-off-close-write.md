# KE12. A reader sets off `IN_CLOSE_WRITE` for a file that is half written

Status: open

## Who found it

Independent testing of the mount, by a model, at e16078b.

## How it shows

A node watches a file that another node has open for writing. Any program on the first node reads it, and the watcher is told that a writer has closed it. A watch on the directory is not. 2 of 2 runs.

## Cause

To break leases, the mount mirrors another node's writer with a real open for writing ([N4](N4-read-lease-outlives-a-write.md)). That open ends with the reader's close (`fuse/src/kernel/file_leases.rs`).

## Proposed fix

Keep the mirror until the other node's writer has ended. Check `fanotify`'s close events too.

It was not reached, so nothing has been tried.

## Test

`known_bug_ke12_…` plays [`ke12.py`](../../testing/scenes/tests/ke12.py).
