# OR3. A restore loses empty files that were migrated since the backup

Status: fixed

Found by independent testing of the operator's tools, by a model, at e7a6d55.

## How it showed

After `migrate`, `recover --from` and `fsck`, an empty file's name and attributes were gone, and `fsck` exited with 0.

## Cause

The original has a tombstone, and the copy has no chunk for `fsck` to find.

## Fix

Before an empty copy is swapped in, the servers note its layout and the files that it stands for. After a restore, `fsck` points the original's names to the copy instead of removing them (`meta/src/namespace/empty_copies.rs`).

To store a chunk without bytes would have been less code. But `fsck` would then link the file into `lost+found`, and an empty file's name is all that it has.

## Test

`as_root_a_migrated_empty_file_survives_a_restore` plays [`or3.py`](../../testing/scenes/tests/or3.py).

## Cost

Migrating an empty file takes one more commit, and a sync on half of the servers. Each server keeps a row until the file is deleted. Not measured.
