# RE1. A file of under 1 MB fills a healthy cluster, whatever its quota

Status: open

## Who found it

Independent testing of the data path, by a model, at e16078b.

## How it shows

One program adds 100 bytes to a file and rewrites a footer of 64 KiB behind them, 600 times a second. On servers with room for 778 MiB, it gets `ENOSPC` after 20 s, when its file has 954 kB. A quota of 8 MiB does not stop it.
The disks stay full after the writer has gone, until the file is deleted. 5 of 5 runs.

## Cause

1. Each record keeps 100 live bytes, so only a compaction can free it.
2. A compaction gives up if a newer record overlaps its range (`store/src/shard/view.rs`), or an older one is unmarked on any member (`client/src/data/compact.rs`). A steady writer always has one.
3. A full server begins no compaction (`store/src/workers/compact.rs`).

## Proposed fix

Make a chunk's writers wait for its compaction once it wastes too many bytes, and not only once it has too many records. Let a compaction that frees room use the reserve, and have a write that finds no room wait for it.

It was not reached, so nothing has been tried.

## Test

`known_bug_re1_…` plays [`re1.py`](../../testing/scenes/tests/re1.py).
