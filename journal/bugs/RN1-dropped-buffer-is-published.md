# RN1. An ended run's dropped write passed `sync` and a rename

Status: fixed

Found by independent testing of the fixes for requeued jobs, by a model, at 55c2ae1, with Slurm's variables set by hand.

## How it showed

A requeued job's new run opened a `--disjoint` file, and the old run wrote once more. On the old node, `syncfs`, `sync new` and `mv new checkpoint` all succeeded, and published zeros.

## Cause

[CT11](CT11-old-run-drops-a-neighbours-buffer.md)'s first fix dropped such writes without recording a loss.

## Fix

They are a loss like any other on that node. Only the writes, `fsync` and `close` of other runs' write descriptors are spared.

## Test

`an_earlier_runs_buffered_write_fails_only_its_own_descriptors` in `crates/node/tests/service/takeovers.rs`.

## Cost

A neighbour on that node cannot read those bytes, or unlock or rename the file, until they are written again or it is emptied.
