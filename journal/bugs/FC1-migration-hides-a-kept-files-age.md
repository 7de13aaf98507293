# FC1. A migration after a restore let an old job's rename free the file that it had kept

Status: fixed

Found by independent testing of the operator's tools, by a model, at 7b02332.

## How it showed

As in [OR12](OR12-name-change-meets-old-tables.md), but the tree was migrated after the restore. The kept file was then freed at once, and was in no trash.

## Cause

A file's age was told by its id, and a migration's copy has a new one.

## Fix

A copy has a row with the era in which its original was made, if that is earlier (`old_sessions::pass_age_on`).

## Test

`as_root_a_file_that_is_migrated_after_a_restore_is_still_kept_from_an_old_rename` plays [`fc1.py`](../../testing/scenes/tests/fc1.py).

## Cost

One row for each older file that is migrated after a restore.
