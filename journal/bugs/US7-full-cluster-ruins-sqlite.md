# US7. On a full cluster, SQLite lost synced commits

Status: fixed

Found by independent testing of users' programs, by a model, at 8ec5ccb. The report was lost, so the case was staged again from one line.

## How it showed

A connection in WAL mode made 20 commits. The cluster filled up, and a reader opened the database. With room again, the connection made ten more. No commit failed, and ten rows were gone.

## Cause

The write-back of the WAL index gave `ENOSPC`. The kernel counts such a page as clean, so the reader's `mmap` dropped it, and the next fault gave the index of ten commits before. SQLite then wrote over their frames.
[PG1's fix](PG1-refused-write-back-ruins-sqlite.md) covered only write-backs that the mount itself refuses.

## Fix

Whatever makes a write-back fail, the mount keeps its stores (`fuse/src/kernel/pages/unwritten.rs`). It lays them over the page at each fault, and writes them with the page's next write-back or the file's next `fsync`.
If it cannot keep them, or another node has written the same bytes, the page gives `SIGBUS`.

| also considered | why not |
|---|---|
| `SIGBUS` after any failure | A full disk would kill every SQLite process, where it should give an error. |
| Never fail a write-back | `msync` would hang on a full cluster, and its process could not be killed. |
| Repeat it in the background, or at `close` | Stores whose `msync` has failed would land at a time that the program has not chosen, perhaps after its lock has passed on. |

## Test

`as_root_sqlite_commits_outlast_a_full_cluster` plays [`us7.py`](../../testing/scenes/tests/us7.py). `unwritten.rs` has unit tests.

## Cost

Each write-back copies its pages once more; not measured. Failed ones take up to 192 MiB of the mount's memory. A program with over 32 MiB of them gets `SIGBUS` if it touches the rest again, where it used to get old bytes.
It missed later changes after a lapse, which was [AP2](AP2-unwritten-stores-land-late.md).
