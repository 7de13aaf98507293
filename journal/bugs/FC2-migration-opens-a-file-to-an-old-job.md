# FC2. A migration after a restore let a paused old job overwrite its successor's file

Status: fixed

Found by independent testing of the operator's tools, by a model, at 7b02332.

## How it showed

As in [OR2](OR2-restore-forgets-takeovers.md), but the file was migrated before the old job woke.

## Cause

That of [FC1](FC1-migration-hides-a-kept-files-age.md).

## Fix

The same as FC1's.

## Test

`as_root_a_file_that_is_migrated_after_a_restore_is_still_refused_to_an_old_job` plays [`fc2.py`](../../testing/scenes/tests/fc2.py).

## Cost

The same as FC1's.
