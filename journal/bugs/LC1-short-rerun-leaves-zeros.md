# LC1. A rerun that stops short turns the remaining lost writes into zeros

Status: open

Found in the model of [a rerun over lost claims](../claims.md#a-rerun-over-lost-claims), as `claims-rerun-no-exception`.

## How it shows

A node dies with writes that have returned and are not stored. Reads of them give `EIO`, as they should. A later program writes over the first lost byte, stops short of the last, and syncs or closes.
The other lost writes now read as zeros, or drop out of the size, and the file can be renamed.

## Cause

A claim runs on past what its holder wrote, and nothing that is stored says where the writes ended. So a successor releases the rest of a dead stream once it has rewritten all that the stream is *known* to have written (`crates/data/src/file/takeover.rs`).
That is as far as the stream had come at its last claim, which can be a single byte.

## Fix

None is known that keeps both promises. A rerun that stops short leaves the same disks as one that is complete. With no release, every rerun in place would leave its file too long, with an end that gives `EIO`.
[The journal](../claims.md#what-is-given-up) has the other options.

## Test

`known_bug_lc1_a_rerun_that_stops_short_leaves_the_other_writes_lost` in `crates/node/tests/service/streams/reruns.rs`.
