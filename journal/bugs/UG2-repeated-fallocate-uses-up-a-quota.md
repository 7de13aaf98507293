# UG2. Repeating `fallocate` on two distant ranges used up a quota

Status: fixed

Found by independent testing of upgrades and plain use, by a model, at 0a51b52. The fix of [AD6](AD6-fallocate-evades-a-quota.md) had caused it.

## How it showed

A program allocated and rewrote two regions of 2 MiB, 15 times each. With 4 of 40 MiB used, `fallocate` gave `EDQUOT` until the file was deleted.

## Cause

A promise was the sum of its calls' lengths, up to the span from its first byte to its last. So a repeated range counted again.

## Fix

The service keeps each promise's ranges, and a call adds only what they lack.

## Test

`a_range_that_is_promised_again_counts_once_even_beside_distant_ones`, in `node/tests/service/quotas.rs`.

## Cost

One more row for each promised file. Beyond 1,024 separate ranges, the further ones count again.
