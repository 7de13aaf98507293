# FC11. A restore lost an empty file that had left the trash and been migrated

Status: fixed

Found by independent testing of the operator's tools, by a model, at 7b02332.

## How it showed

The file was in the trash at the backup, and was then restored and migrated. After `recover` and `fsck` it had no name and no entry.

## Cause

The fix of [OR3](OR3-migrated-empty-file-is-deleted.md) passes names on to a migrated copy, but not entries of the trash.

## Fix

A whole `fsck` points such an entry to the copy, and pins it like any that had left the trash (`empty_copies::revive_trashed`).

## Test

`as_root_an_empty_file_that_left_the_trash_and_was_migrated_survives_a_restore` plays [`fc11.py`](../../testing/scenes/tests/fc11.py).

## Cost

One more lookup for each entry, in the first `fsck` after a restore.
