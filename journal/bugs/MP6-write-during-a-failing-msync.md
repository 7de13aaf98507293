# MP6. Unwritten stores landed over a write that was synced while their `msync` waited

Status: fixed

Found by independent testing of the fixes to mappings, by a model, at 55c2ae1.

## How it showed

A node was cut off during its `msync`. Another wrote and synced zeros there, and then the `msync` failed. A later `fsync` put the stores over the zeros.

## Cause

[AP2](AP2-unwritten-stores-land-late.md)'s fix looked only for writes after the failure.

## Fix

Other nodes' writes count from the start of the write-back.

## Test

[`mp6.py`](../../testing/scenes/tests/mp6.py), played by `as_root_unwritten_stores_never_land_over_a_write_made_while_they_failed`.

## Cost

None.
