# FF1. Another node's write tore a record that was stored again after an outage

Status: fixed

Found by independent testing of the fixes to mappings, by a model, at 453686d. No release had it.

## How it showed

As in [FD1](FD1-record-stored-again-is-torn.md), while another node wrote other bytes of the file.

## Cause

A write-back left the unwritten stores out during any eviction of the file. The page was then clean, so nothing wrote them.

## Fix

Only an eviction of those very pages counts. A writer's next `close` repeats what was left out. A page that has lost stores is not written at all.

## Test

[`ff1.py`](../../testing/scenes/tests/ff1.py), played by `as_root_a_close_writes_the_stores_that_an_eviction_has_left_out`.

## Cost

Until that `close` or an `msync`, other nodes see only the bytes that have changed since the failure. A program that has closed its descriptor already must call `msync`.
