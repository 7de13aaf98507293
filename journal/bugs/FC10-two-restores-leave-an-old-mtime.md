# FC10. After two restores, a truncated file had its old `mtime`

Status: fixed

Found by independent testing of the operator's tools, by a model, at 7b02332.

## How it showed

As in [OR15](OR15-restore-forgets-a-truncates-time.md), but the backup was restored twice before `fsck`.

## Cause

`fsck` dated only the truncates of the era just before the present one.

## Fix

It dates those of every era since the last in which the tables were checked.

## Test

`as_root_a_truncated_file_has_a_new_mtime_after_two_restores` plays [`fc10.py`](../../testing/scenes/tests/fc10.py).

## Cost

As for OR15.
