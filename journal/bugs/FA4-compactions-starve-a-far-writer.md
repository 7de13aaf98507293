# FA4. A chunk's compactions starved a writer on a slow link

Status: fixed

Found by independent testing of the core, by a model, at 7b02332.

## How it showed

One node kept rewriting a footer. Another, 0.25 or 0.7 s away, wrote the file's first 50 bytes, and got `EIO` at its deadline.

## Cause

The chunk was [compacted](RE1-small-file-fills-the-cluster.md) about once a second, each time at a floor just above the latest write. The far writer drew its version from the clock, and a new floor had passed that before its second round arrived.

## Fix

A write that floors have beaten twice draws its version ahead of the clock, by four times as long as its last attempt and 12 s at most (`client/src/data/write.rs`). To the members that is a writer whose clock is fast, on which no answer depends. The file's `mtime` is not affected.
The far writes then took 7 to 9 s at 0.7 s, and 1 to 3.6 s at 0.25 s.

A compaction could have waited for fresh intents instead. But it would then give up whenever a writer is far enough, and the disks would fill.

## Test

[`fa4.py`](../../testing/scenes/tests/fa4.py).

## Cost

The chunk's next floor is ahead of the clock too, so each of its other writers goes round once more.
