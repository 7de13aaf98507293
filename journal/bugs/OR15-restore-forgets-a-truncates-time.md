# OR15. After a restore, a truncated file had its old `mtime`

Status: fixed

Found by reading what each table does when it is a day old, for [restored-tables.md](../restored-tables.md).

## How it showed

A file was emptied after the backup. After the restore it was empty, with the `mtime` that it had in the backup.

## Cause

A truncate's time is kept only in the inode. The servers have its cut, which has no time.

## Fix

The first `fsck` after a restore sets the `mtime` to the present, if the servers have a later cut than the tables, and no write since.

## Test

`as_root_a_truncated_file_has_a_new_mtime_after_a_restore` plays [`or15.py`](../../testing/scenes/tests/or15.py).

## Cost

The time is too late, and replaces one that was set between the restore and `fsck`.
