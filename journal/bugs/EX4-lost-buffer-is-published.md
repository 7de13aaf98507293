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
The doubt ends if the client returns and has lost nothing, or if the file is truncated. It also ends once a new writer has opened the file, and then somebody begins to change it or sets its `mtime`.
At first the open was enough, which let through a publisher that opens for writing only to sync. The writer reports its first change in the background, so no write waits for the service.

Such a publisher could still give the file a free name, such as `checkpoint.2`, and then delete the older one. So a writer that syncs before it has changed anything reports that too, and the file then gets no new name at all.
To refuse that after the open alone would stop Python's `RotatingFileHandler`, which opens a full log and then moves it aside.

A reader still got zeros, and `cp` could publish those. A read-only descriptor now gives `EIO` for a block of 4 KiB with no stored byte, and `SEEK_HOLE` calls the file solid, so that a sparse copy meets the error too.
The price is that true holes are refused as well until `touch`, and that each read of a doubted file asks the servers twice and goes through the mount. That was not timed.
In one run of the promise check's `holes-buffered`, two reads of true holes were refused. That file had been synced, and was open as its mount was killed.

| option | verdict |
|---|---|
| Have `fsync` give the permit back, so that the doubt is exact | A healthy `fsync` would need the metadata service. Not built. |
| Mark the file as clean and dirty on the storage servers | Two more synchronous writes for each `fsync`. Not built. |
| Refuse every `fsync`, rename and read of a hole until the file is emptied | After any crash no database could recover, and no MPI-IO job could rewrite its file. Not built. |
| **Doubt every such file, and refuse only what can destroy another** | Chosen. |

## What is left

Nobody knows which bytes were lost, or whether any were, because that was only in the dead node's memory. So each case below sends the same calls as a program that must work, and a wait would never end.

| gets through | the same calls come from |
|---|---|
| A publisher that writes something first, such as a header | A restarted job that writes its slabs again in place, as MPI-IO does. A file with holes is never written whole. |
| `fsync` of a descriptor that is open for writing | SQLite, which syncs a dead process's journal before it plays that back |
| A read of a hole through a writable descriptor | MPI-IO, which reads a range before it writes pieces of it |
| A read of a lost overwrite, of an end that was lost, or of a gap under one block | A restart that reads a synced file. HDF5 leaves such gaps. |
| A rename to a free name with no sync, or a rename of the file's directory | Moving the damaged file aside, or rotating a dead node's log. It destroys nothing by itself. |

Refusing them until the file is emptied would close the bug, and would fail those programs after every crash of a buffering node, also when nothing was lost. A local disk lets all of them through after a crash.

We tried letting no write end the doubt. The publisher with a header was refused, and so was a restarted job that had written its file again (`a_restarted_job_that_opens_before_the_lapse_…`). That was undone.
Nor would it do to demand that every old byte is written again. A publisher that appends a trailer makes the same calls as a job that goes on with its log, which is later rotated over `log.1`.

## Test

`crates/node/tests/service/lost_buffers.rs`, where `known_bug_ex4_…` has what is left. [`ex4.py`](../../testing/scenes/tests/ex4.py), [`ex4_free_name.py`](../../testing/scenes/tests/ex4_free_name.py) and [`ex4_writable.py`](../../testing/scenes/tests/ex4_writable.py) run on real processes.

## Cost

A file that was synced is doubted too, if it was open for writing, or had been closed for under 100 ms, when its node died. A client that has buffered makes one more commit after a lapse and when it unmounts.
A writer of a doubted file makes one more commit, and one that has to ask for a file that was ever fenced makes one more request. None of this was measured.
A restarted job that finds its file complete, and only renames it over another, must `touch` it first.
