# FD3. SQLite got `SIGBUS` long after one failed write-back

Status: fixed

Found by independent testing of the fixes to mappings, by a model, at 9bb2227. No release had it.

## How it showed

A write-back of the WAL index failed. SQLite made 380 more commits on a healthy cluster, and was killed at its next fault.

## Cause

That of [FD1](FD1-record-stored-again-is-torn.md). SQLite never syncs its index, so the stores stayed unwritten until a compaction [cost it the page](FD4-compaction-costs-unwritten-stores.md).

## Fix

That of FD1.

## Test

[`fd3.py`](../../testing/scenes/tests/fd3.py), played by `as_root_sqlite_goes_on_long_after_a_failed_write_back`.

## Cost

That of FD1.
