# KE1. `stat` made a mapping write zeros over another node's bytes

Status: fixed

Found by independent testing of the mount, by a model, at e16078b.

## How it showed

One node added records to a file. Another stored to other bytes of the last page, while a third process there called `stat`. In about one file of ten, synced records were zeros for good.

## Cause

After a reply with a new size, the kernel zeroes the last page beyond that size. By then the page could hold the next record. Its twin still had that, so the write-back took the zeros for stores.

## Fix

[One rule](../sweeps.md) for all such moves. A program's `stat` or lookup no longer moves the size of a file that is mapped or open with `O_RDWR`. The mount raises it by a store, which zeroes nothing.

## Test

`cli/tests/cluster/mounted/mapped_stores.rs`: `as_root_a_stat_that_finds_growth_…` shows the cause. `a_stat_beside_a_mapping_…` runs the race, which the old code lost only now and then. See also `as_root_random_calls_on_three_mounts_…`.

## Cost

See [the rule](../sweeps.md#cost).
