# EX4. Another node publishes a file whose buffered writes were lost

Status: open

## Who found it

Independent testing of the documented limits, by a model, at e16078b.

## How it shows

With `--buffered`, a node dies after a write has returned and before it is synced. Another mount reads zeros there. Its `sync new && mv new checkpoint` succeeds, and replaces the last good checkpoint. 6 of 6 runs.

## Cause

The metadata service sees the permit to buffer lapse (`meta/src/namespace/permits.rs`), but records only that buffering must stop. Only the dead mount knew of the loss.

## Proposed fix

Mark the inode as possibly incomplete when its permit lapses. `fsync`, `rename`, `link` and reads of holes then give `EIO` on every node, until the file is emptied or its owner clears the mark.

It was not built. An `fsync` tells the service nothing, so the mark would also refuse files that were synced and not yet closed. `fsync` must first give the permit back, or note on the storage servers that the file is clean.

## Test

`known_bug_ex4_…` plays [`ex4.py`](../../testing/scenes/tests/ex4.py).
