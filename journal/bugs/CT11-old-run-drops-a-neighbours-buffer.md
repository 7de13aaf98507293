# CT11. An earlier Slurm run's write can make another job's buffered writes fail

Status: open

## Who found it

Independent testing of the clients and connectors, by a model, at e7a6d55.

## How it showed

Two jobs on one node wrote separate parts of a `--disjoint` file, and one was requeued. The other's `fsync` gave `EIO`. 5 of 5 runs.

## Cause

A record fails if any author of the whole buffer is fenced.

## Fix

None has been tried. Losses are reported by file, so keeping authors by record would not be enough.

## Test

[`ct11.py`](../../testing/scenes/tests/ct11.py).
