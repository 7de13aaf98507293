# CK4. A truncate can miss its bar on a slow network

Status: open

Found by the simulator's lasting faults (`--lasting`). ec6026f9 gave each truncate 30 s more for it, and [a second reading of that change](../changed-tests.md#a-second-reading-of-the-changes-after-7b02332), by a model, took that for a bug. It has not been staged on real processes.

## How it shows

Every message takes 650 ms more. In seed 33 a truncate with no other ahead of it takes 80 s, where the limit is 60 s and others take about 45 s. It succeeds, and no byte is wrong. In seed 46, with random delays, one takes 67 s. The other 98 of the first 100 seeds pass.
One plain seed in 6,000 met it too: with a slow link to the metadata leader, a truncate took 27 s, where the limit is 20 s.

## Cause

A complete bar stands for 2 s and four round trips (`meta/src/cluster/truncate/bars.rs`), which is [CK3](CK3-truncates-starve-on-a-slow-network.md)'s fix. That is not always enough for the caller to learn of the bar and have its truncate committed.
In seed 33 the bar is complete at 467.7 s and is lifted unused at 477.3 s. The caller hears of that at 484.0 s, and its second bar is complete at 505.5 s.

## Why it stays

No fix has been tried. A larger `ROUND_TRIPS_TO_USE` might end it. The price is that a truncater's death would hold up its file's writes for longer.

## Test

`known_bug_ck4_…` in `testing/sim/src/lasting.rs` plays seeds 33 and 46.
