# CR5. Adding servers to a full cluster can stall

Status: fixed

## Who found it

Independent testing of the data path, by a model, at e7a6d55.

## How it showed

A full 4+2 cluster with slightly unequal disks was still degraded 210 s after it had grown, and new files could get `ENOSPC`.

## Cause

`Reconciler::moves` waits for a full member that has no room to heal. Only a move could have given it room, and a moved shard was not freed until its group was whole.

## Fix

A member that lacks nothing but fragments, and has less room than they take, holds up neither a move nor the freeing of a shard whose successor has all that it had. Freeing still needs k members that lack nothing.
Neither step reduces the holders of any record.

## Cost

None.

## Test

[`cr5.py`](../../testing/scenes/tests/cr5.py), and `full_servers_of_unequal_sizes_…` in `node/tests/service/full_disks.rs`.
The scene shows the bug at 0a51b52, and the other test fails with the fix undone.
