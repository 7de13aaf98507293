# CT7. An earlier run's mapped stores landed over the later run's bytes

Status: fixed

Found by independent testing of the clients, by a model, at e7a6d55.

## How it showed

A Slurm job mapped its checkpoint, and then so did another process on its node. The job's next run rewrote and synced the file elsewhere. The old run's store and `msync` succeeded, in 6 runs of 6.

## Cause

As in [KE7](KE7-fenced-mapping-overwrites-its-successor.md), the pages went through the neighbour's descriptor. The others were checked only for what they already knew, and a run learns of its end only when it is asked about a new token.

## Fix

A write-back asks every `O_RDWR` descriptor of the file about each token (`Storers` in `client/src/session/write_back.rs`).

## Test

`as_root_an_earlier_runs_stores_…` plays [`ct7.py`](../../testing/scenes/tests/ct7.py).

## Cost

The neighbour [gets `EIO` or `SIGBUS`](PG1-refused-write-back-ruins-sqlite.md) until the old run has closed the file.
