# CR5. Adding servers to a full cluster can stall

Status: open

## Who found it

Independent testing of the data path, by a model, at e7a6d55.

## How it showed

A full 4+2 cluster with slightly unequal disks was still degraded 210 s after it had grown, and new files could get `ENOSPC`.

## Cause

`Reconciler::moves` waits for a full member that has no room to heal.

## Fix

None has been tried.

## Test

[`cr5.py`](../../testing/scenes/tests/cr5.py).
