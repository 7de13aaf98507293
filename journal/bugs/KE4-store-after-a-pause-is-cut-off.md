# KE4. After a pause or cut, `msync` dropped a store

Status: fixed

Found by independent testing of the mount, by a model, at e16078b.

## How it showed

Another node made a mapped file longer within its last page, while this mount was paused for 3 s. A store to the new bytes was then synced, and was not in the file: 18 of 80.

## Cause

The fault served bytes beyond the kernel's size while the raise ran in the background. The kernel cuts a write-back off at its size.

## Fix

A fault raises the size before it serves such a byte ([the rule](../sweeps.md)). The store that does so waits for the fault's own page, so the mount looks at the kernel's size instead of waiting for the store.

## Test

`cli/tests/cluster/mounted/mapped_stores.rs`: `a_store_to_bytes_that_were_added_during_a_pause_is_written`.

## Cost

See [the rule](../sweeps.md#cost).
