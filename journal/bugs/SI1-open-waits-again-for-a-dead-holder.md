# SI1. An open waits for a dead holder that has long been fenced

Status: open

Found by the simulator, in seeds with one fault at a time, where each call has 20 s. It has not been timed on real processes.

## How it shows

A node dies with a claim past the file's end. Every other node's first open or `stat` of that file takes 4 s, however long ago the death was. Each call succeeds, and no byte is wrong.

## Cause

An open measures the file, and a size covers a claim only once its holder has been silent for 4 s (`data/src/recalls.rs`). Each client counts that time by itself, from its first recall or its own open.
It knows that the file has been fenced since the claim, but not that this holder was the cause. A truncate raises the token beside live holders too.

## What was fixed

A create of that file waited about 16.5 s for the dead node's lease, and only then for those 4 s. It took 20.8 s and 20.5 s in two of 1,000 seeds with `--write-behind`, and 20.3 s in seed 349, which CI runs.
A create that has waited for 10 s now measures the file meanwhile, as a `stat` beside it would, so the two waits overlap. Its test took 21.0 s without that.

## Why the rest stays

Counting only 2 s after a fence would halve it. But a fence also ends the live holders' sessions, and they would have half the time to [show themselves](../claims-in-use.md#a-live-holder-stays-in-sight) before a size is wrong.
The fix is for members to report how long they have had no session, which was not built.

## Test

`known_bug_si1_…` in `crates/node/tests/service/streams/faults.rs`.
