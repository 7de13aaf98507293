# OR3. A restore loses empty files that were migrated since the backup

Status: open

Found by independent testing of the operator's tools, by a model, at e7a6d55.

## How it showed

After `migrate`, `recover --from` and `fsck`, an empty file's name and attributes were gone, and `fsck` exited with 0.

## Cause

The original has a tombstone, and the copy has no chunk for `fsck` to find.

## Proposed fix

The servers could note which file a copy replaces, so that `fsck` gives it the original's names. Nothing has been tried yet.

## Test

`known_bug_or3_as_root_a_migrated_empty_file_survives_a_restore` plays [`or3.py`](../../testing/scenes/tests/or3.py).
