# FA3. Beside one slow server, a footer writer got `ENOSPC` on half-empty disks

Status: fixed

Found by independent testing of the core, by a model, at 7b02332.

## How it showed

One server's round trips took 0.6 s. A program added 100 bytes at a time, and rewrote a footer of 128 KiB behind them. At 0.4 MB a write waited out its deadline and gave `ENOSPC`.

## Cause

The first guess was that the slow member's healing kept [urgent compactions](RE1-small-file-fills-the-cluster.md) from beginning. The logs showed instead that the first ones ended, and that no other was tried.

A compaction's record was sent like any write, so the slow member's fragment was deferred and then given up. But that record counts only once every member has it. It stayed unmarked, which bars the chunk's next compaction, and the waste grew to its limit.

## Fix

A compaction's record defers no fragment, and its mark waits for every member (`client/src/data/flight.rs`).

The longest write then took 3.5 to 5.3 s, in three runs. At round trips of 1.6 s it took 2.7 to 23 s in four, because a compaction can still miss its 3 s of quiet. A deadline of under a minute may not be enough there.

## Test

[`fa3.py`](../../testing/scenes/tests/fa3.py). It shows the bug in about three plays of four, since the slow server must not be the compactor.

## Cost

A slow server is sent its share of each compaction at once.
