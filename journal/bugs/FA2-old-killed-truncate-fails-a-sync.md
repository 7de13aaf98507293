# FA2. A truncate that was killed long ago failed later syncs

Status: fixed

Found by independent testing of the core, by a model, at 7b02332.

## How it showed

A file's truncate was once killed. Much later an `msync` failed in an outage, and the program emptied the file and wrote it again. Every `fsync` gave `EIO`.

## Cause

When a truncate dropped unwritten stores, [RD2's fix](RD2-killed-truncate-drops-a-later-store.md) doubted every truncate that the file had ever had.

## Fix

It doubts only those from the last one that the mount knew of when the first of those stores failed.

## Test

[`fa2.py`](../../testing/scenes/tests/fa2.py), played by `as_root_a_truncate_that_was_killed_long_ago_fails_no_sync`.

## Cost

None. That last truncate stays in doubt, because its notice may be the one that drops the stores.
