# SI1. An open waits for a dead holder that has long been fenced

Status: open

Found by the simulator, in seeds with one fault at a time, where each call has 20 s. It has not been timed on real processes.

## How it shows

A node dies with a claim past the file's end. An open for writing waits about 16.5 s for its lease, and then 4 s more. So it took 20.8 s and 20.5 s in two of 1,000 seeds with `--write-behind`.
Every other node's first open or `stat` of that file takes 4 s too, however long ago the death was. Each call succeeds, and no byte is wrong.

## Cause

An open measures the file, and a size covers a claim only once its holder has been silent for 4 s (`data/src/recalls.rs`). Each client counts that time by itself, from its first recall or its own open.
It knows that the file has been fenced since the claim, but not that this holder was the cause. A truncate raises the token beside live holders too.

## Why it stays

Counting only 2 s after a fence would meet the simulator's limit. But a fence also ends the live holders' sessions, and they would have half the time to [show themselves](../claims-in-use.md#a-live-holder-stays-in-sight) before a size is wrong.
The fix is for members to report how long they have had no session, which was not built.

## Test

`known_bug_si1_…` in `crates/node/tests/service/streams/faults.rs`.
