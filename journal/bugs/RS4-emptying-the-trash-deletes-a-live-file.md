# RS4. `trash empty` after a restore deletes a live file

Status: fixed

Found by independent testing of the fixes for restores, by a model, at b0f8b60.

## How it showed

A file was in the trash at the backup, and was then restored, written and synced. `trash empty` between `recover` and `fsck` deleted it for good.

## Cause

[TO2](TO2-restore-expires-a-live-file.md)'s fix held back only expiry and eviction.

## Fix

The servers' note pins the entry ([RS2](RS2-fsck-scatters-a-trashed-tree.md)), and arrives before names are served. A file with no note is still at risk: see [RS5](RS5-old-backup-expires-a-live-file.md).

## Test

`emptying_the_trash_spares_a_file_that_had_left_it_until_that_is_deleted_again`, in `node/tests/service/forgotten.rs`.

## Cost

That of RS2.
