# RS5. An earlier release's backup lets the trash delete a live file

Status: fixed

Found by independent testing of the fixes for restores, by a model, at b0f8b60.

## How it showed

Under e16078b, two files were in the trash at the backup, and were then restored. One was read, and one truncated. This release recovered from that backup and ran `fsck`. Both files then expired.

## Cause

[TO2](TO2-restore-expires-a-live-file.md)'s fix goes by the servers' notes, which disk format 11 does not have. Without one, only a write after the deletion pins an entry, and only once `fsck` has run.

## Fix

Nothing shows that a file was restored and only read. So a leader that begins an era on tables which lack format 12's rules for the trash pins every entry that they have.
None expires, is evicted or is emptied until the operator runs `fsck --release-trash`. Each `fsck` says so until then. Entries that `fsck` pinned for a later write stay pinned.

## Test

`the_trash_of_an_earlier_releases_backup_is_kept_until_it_is_released`, in `node/tests/service/forgotten.rs`. It runs no earlier release, but puts back the servers' disks from before the note, and deletes the row for those rules.

## Cost

That trash holds its space until it is released. One table, two commands and one request.
