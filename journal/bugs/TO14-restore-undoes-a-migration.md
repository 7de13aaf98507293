# TO14. A restore undoes a migration, and the name gives old bytes

Status: fixed

Found by independent testing of the operator's tools, by a model, at e16078b.

## How it showed

A file was migrated, overwritten and synced in the last second before the metadata was lost. After `recover`, its name gave the old bytes with no error.

## Cause

No storage server had heard of the swap, because the original's tombstone waited for the next heartbeat.

## Fix

As for [TO3](TO3-migrate-leaves-a-paused-reader-stale.md), the copy is not changed until that tombstone is on the servers' disks. So after a restore either the name has the latest bytes, or it gives `ESTALE` and the copy goes to `lost+found`.

## Test

`a_restore_that_forgets_the_swap_does_not_bring_back_overwritten_bytes`, in `node/tests/service/migrations.rs`.

## Cost

See TO3.
