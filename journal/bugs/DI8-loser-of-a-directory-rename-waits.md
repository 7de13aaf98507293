# DI8. The loser of a directory's rename waits 5 s on a mount in a container

Status: open

## Who found it

Independent testing of the fixes for the connectors, by a model, at fc5dff8. It is what was left of [DI6](DI6-contended-directory-renames-stall.md).

## How it shows

Two nodes rename one directory at once, 300 times. On mounts in containers one call took 5.1 s, in 2 runs of 2. On mounts that see their callers the slowest took 0.1 s. No answer is wrong.

## Cause

The loser's kernel asks for the directory's attributes while it holds the rename's locks. The mount finds the directory moved, and walks to its new place, which needs those locks (`fuse/src/kernel/dentry/moves.rs`).
It skips the walk only if it sees the caller in a rename. Otherwise it gives `ESTALE` after 5 s, and the kernel tries again.

## What was tried

The request is the same as the one before a step to `..`, which would lead to the old parent without the walk. A shorter wait would give `ESTALE` to such a call whenever the node is busy, and the kernel repeats a call only once.

We cut the wait to 250 ms, once, for a directory that had been looked up in the last second. The slowest rename then took 0.3 to 0.4 s, in three runs.
But with round trips of 100 ms, an `fstat` of a directory that another node had just moved gave `ESTALE` in 12 tries of 12, against none before. The kernel does not repeat that call. That trades a rare wait for an error, so we took it out.

## Test

`known_bug_di8_…` plays [`di8.py`](../../testing/scenes/tests/di8.py).

**Second reading, by a model.** Agreed. The shorter wait made a worse bug, and was rightly undone.
