# CT11. An earlier Slurm run's write can make another job's buffered writes fail

Status: fixed

## Who found it

Independent testing of the clients and connectors, by a model, at e7a6d55.

## How it showed

Two jobs on one node wrote separate parts of a `--disjoint` file, and one was requeued. The other's `fsync` gave `EIO`. 5 of 5 runs.

## Cause

A record fails if any author of the whole buffer is fenced.

## Fix

A buffer holds the writes of one run at a time. A write by another goes through to the servers, after those. If the run turns out to be fenced, its writes are dropped, and other runs' write descriptors go on. The file still counts as lacking them ([RN1](RN1-dropped-buffer-is-published.md)).

No read may have seen such a write. Beside other nodes' buffers, reads wait for the buffer anyway. Before a node buffers a file alone again, it asks whether its runs have been fenced.

## Test

`an_earlier_runs_buffered_write_fails_only_its_own_descriptors` in `crates/node/tests/service/takeovers.rs`, and [`ct11.py`](../../testing/scenes/tests/ct11.py) on real processes.

## Cost

Two jobs that write one file from one node at the same time are buffered less. Regaining an exclusive permit costs a request for each run that has the file open. Neither was measured.
