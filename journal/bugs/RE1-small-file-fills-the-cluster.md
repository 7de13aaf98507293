# RE1. A file of under 1 MB fills a healthy cluster, whatever its quota

Status: fixed

## Who found it

Independent testing of the data path, by a model, at e16078b.

## How it shows

One program adds 100 bytes to a file and rewrites a footer of 64 KiB behind them, 600 times a second. On servers with room for 778 MiB, it gets `ENOSPC` after 20 s, when its file has 954 kB. A quota of 8 MiB does not stop it.
The disks stay full after the writer has gone, until the file is deleted. 5 of 5 runs.

## Cause

1. Each record keeps 100 live bytes, so only a compaction can free it.
2. A compaction gives up if a newer record overlaps its range (`store/src/shard/view.rs`), or an older one is unmarked on any member (`client/src/data/compact.rs`). A steady writer always has one.
3. A full server begins no compaction (`store/src/workers/compact.rs`).

## Fix

A chunk that takes four times what it needs is *bloated*. Once a server's bloated chunks waste 64 MiB, or an eighth of its free room, it compacts the worst at once (`store/src/workers/bloat.rs`).
It first has the members turn that chunk's new writes and its file's truncates away, so the compaction meets no unfinished write (`protocol/src/quiesce.rs`). That only delays calls, so no answer rests on it.

Such a compaction may use the reserve, and a write that finds no room waits for it.
A compaction needs every member. While one is down, bloated chunks take no more writes once they waste more of a disk than is free, so other files keep their room.

## Cost

The writers of such a chunk pause for each compaction, for 5 s at most. While a member is down, they can wait and get `ENOSPC` though the disks are not full. Waste still counts toward no quota.

## Test

[`re1.py`](../../testing/scenes/tests/re1.py), and `node/tests/service/busy_writers.rs`.
The scene shows the bug at 0a51b52, and four tests of that file fail if no chunk counts as bloated.
