# FB9. An eviction carried unwritten stores over the write that had caused it

Status: fixed

Found by independent testing of the clients, by a model, at 7b02332.

## How it showed

An `msync` of one record failed, and a later store dirtied its page again. Another node wrote and synced the first record, and then read the failed stores.

## Cause

A page's write-back also carried its unwritten stores, without asking who had written their bytes. The other node's write evicts the page, which sets that write-back off.

## Fix

A write-back writes only the new stores. The old ones wait for an `msync` or `fsync`, which asks first.

To ask in the write-back would not do: the write that is evicting the page may be on too few members to be read yet.

## Test

[`fb9.py`](../../testing/scenes/tests/fb9.py), played by `as_root_an_eviction_carries_no_unwritten_store_over_the_write_that_caused_it`.

## Cost

Stores that failed reach the servers only by an `msync` or `fsync`. Until then a writer's `close` fails.
