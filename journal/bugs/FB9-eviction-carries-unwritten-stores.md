# FB9. An eviction carried unwritten stores over the write that had caused it

Status: fixed

Found by independent testing of the clients, by a model, at 7b02332.

## How it showed

An `msync` of one record failed, and a later store dirtied its page again. Another node wrote and synced the first record, and then read the failed stores.

## Cause

A page's write-back also carried its unwritten stores, without asking who had written their bytes. The other node's write evicts the page, which sets that write-back off.

## Fix

During an eviction, a write-back writes only the new stores. At other times it asks first, as `fsync` does. To leave the old ones out always was [FD1](FD1-record-stored-again-is-torn.md).

To ask during an eviction would not do: the write that is evicting the page may be on too few members to be read yet.

## Test

[`fb9.py`](../../testing/scenes/tests/fb9.py), played by `as_root_an_eviction_carries_no_unwritten_store_over_the_write_that_caused_it`.

## Cost

Stores that an eviction has left out wait for the next write-back, `fsync` or [`close`](FF1-eviction-tears-a-record.md).
