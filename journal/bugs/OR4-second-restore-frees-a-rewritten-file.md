# OR4. A second restore frees a file that the first had brought back

Status: fixed

Found by independent testing of the operator's tools, by a model, at e7a6d55.

## How it showed

A file was deleted between two backups, and was still open, in limbo or in the trash at the second. A job rewrote it after the first was restored. Restoring the second freed 6 synced MiB.

## Cause

The service assumed that nothing can undo the loss of a last name. A restore can.

## Fix

Tables that have missed a whole era forget their nameless files instead of burying them, so `fsck` links those. Their trash is held as in [RS5](RS5-old-backup-expires-a-live-file.md).

## Test

`as_root_a_second_restore_frees_no_file_that_the_first_brought_back` plays [`or4.py`](../../testing/scenes/tests/or4.py).

## Cost

Deleted files can appear in `lost+found`, and that trash needs `fsck --release-trash`.
