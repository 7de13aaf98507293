# EX4. Another node publishes a file whose buffered writes were lost

Status: open

## Who found it

Independent testing of the documented limits, by a model, at e16078b.

## How it showed

With `--buffered`, a node dies after a write has returned and before it is synced. Another mount reads zeros there. Its `sync new && mv new checkpoint` succeeds, and replaces the last good checkpoint. 6 of 6 runs.

## Cause

The metadata service saw the permit to buffer lapse (`meta/src/namespace/permits.rs`), but recorded only that buffering must stop. Only the dead mount knew of the loss.

## What is fixed

The service *doubts* a file whose permit lapses, or whose client reports a loss before it gives the permit up (`meta/src/namespace/lost_buffers.rs`). On every node, `fsync` of a read-only descriptor then gives `EIO`, and so does a rename over another file.
The doubt ends if the client returns and has lost nothing, or if the file is truncated or opened for writing.

| option | verdict |
|---|---|
| Have `fsync` give the permit back, so that the doubt is exact | A healthy `fsync` would need the metadata service. Not built. |
| Mark the file as clean and dirty on the storage servers | Two more synchronous writes for each `fsync`. Not built. |
| Refuse every `fsync`, rename and read of a hole until the file is emptied | After any crash no database could recover, and no MPI-IO job could rewrite its file. Not built. |
| **Doubt every such file, and refuse only what can destroy another** | Chosen. |

## What is left

A publisher that opens the file for writing gets through. It sends what SQLite sends when it recovers a log, or a restarted job that finds its file complete: an open, perhaps no write, and an `fsync`.
The file can also be given a free name, or be moved with its directory, if nobody syncs it first.

## Test

`crates/node/tests/service/lost_buffers.rs`, where `known_bug_ex4_…` has what is left. [`ex4.py`](../../testing/scenes/tests/ex4.py) has the first case.

## Cost

A file that was synced is doubted too, if it was open for writing, or had been closed for under 100 ms, when its node died. A client that has buffered makes one more commit after a lapse and when it unmounts. Not measured.
