# EX9. Writers are killed when their mount dies

Status: open

## Who found it

Independent testing of the documented limits, by a model, at e16078b.

## How it shows

Two users write during a stall, and the mount dies. Both get `SIGKILL`, where a lone user gets `ECONNABORTED`. The same testing met [D90](D90-far-size-shows.md)'s `SIGXFSZ`.

## Cause

So that one user's stuck write holds up no other's, the mount answers it early and holds the writer with `ptrace` (`fuse/src/kernel/early_answers.rs`). The writer has been given a count for bytes that are not stored, so it must die with the mount.

## Proposed fix

Delete early answers. A node's writers would then take turns before Linux 6.2 and under `ulimit -f`, and an `fsync` would wait behind another's stuck write.

It was not reached, so nothing has been tried.

## Test

`known_bug_ex9_…` plays [`ex9.py`](../../testing/scenes/tests/ex9.py).
