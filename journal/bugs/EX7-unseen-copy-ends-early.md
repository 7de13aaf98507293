# EX7. A copy ends early, with success

Status: open

## Who found it

Independent testing of the documented limits, by a model, at e16078b.

## How it shows

A process reads a file to its end, beside a local appender or mapping. Another node adds 16 KiB and syncs. `copy_file_range` then returns 0, on a mount in a container or with no read gate. With no gate, so does `sendfile`. 7 of 7 runs.

## Cause

The appender keeps the kernel's size near (`fuse/src/kernel/size/state.rs`), and `generic_copy_file_checks` cuts the length to that size before the mount gets any request. See [D13](D13-kernel-answers-from-its-caches.md).

## Proposed fix

The rule of [EX5](EX5-unseen-append-lands-in-the-middle.md#proposed-fix). Or push each new size to such mounts before the write returns.

It was not reached, so nothing has been tried.

## Test

`known_bug_ex7_…` plays [`ex7.py`](../../testing/scenes/tests/ex7.py).
