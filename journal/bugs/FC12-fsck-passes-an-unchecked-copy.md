# FC12. `fsck DIR` gave a migrated file its name back without checking it

Status: fixed

Found by independent testing of the operator's tools, by a model, at 7b02332.

## How it showed

An empty file was migrated and filled after the backup, and its group was lost after the restore. `fsck DIR` said that nothing was lost, while the file gave `EIO`.

## Cause

The fix of [OR3](OR3-migrated-empty-file-is-deleted.md) took the original out of the check, and did not put the copy in.

## Fix

The walk looks at such a name again.

## Test

`as_root_fsck_checks_a_migrated_file_that_it_gives_its_name_back` plays [`fc12.py`](../../testing/scenes/tests/fc12.py).

## Cost

That run counts the file twice.
