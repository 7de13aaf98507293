# FD1. A record that was stored again after an outage was written torn

Status: fixed

Found by independent testing of the fixes to mappings, by a model, at 9bb2227. No release had it.

## How it showed

A write-back of `step0001` failed. Afterwards the program stored `step0002` there and unmapped the file. Only the last byte was written, and `close` gave `EIO`.

## Cause

[FB9's first fix](FB9-eviction-carries-unwritten-stores.md) left unwritten stores out of every write-back. A byte that is stored again with the same value looks like one of those.

## Fix

Only an eviction's write-back leaves them out.

## Test

[`fd1.py`](../../testing/scenes/tests/fd1.py), played by `as_root_a_record_that_is_stored_again_after_an_outage_is_written_whole`.

## Cost

A page that has unwritten stores is read once before its write-back.
