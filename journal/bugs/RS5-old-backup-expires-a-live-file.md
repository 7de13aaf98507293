# RS5. An earlier release's backup lets the trash delete a live file

Status: open

Found by independent testing of the fixes for restores, by a model, at b0f8b60.

## How it showed

Under e16078b, two files were in the trash at the backup, and were then restored. One was read, and one truncated. This release recovered from that backup and ran `fsck`. Both files then expired.

## Cause

[TO2](TO2-restore-expires-a-live-file.md)'s fix goes by the servers' notes, which disk format 11 does not have. Without one, only a write after the deletion pins an entry, and only once `fsck` has run.

## What would fix it

Nothing shows that a file was restored and only read. So every entry of such a backup must be pinned, with a command for the operator to release them. That was not tried, nor was pinning by a truncate.

## Test

`known_bug_rs5_a_file_that_left_the_trash_without_a_note_expires`, in `node/tests/service/forgotten.rs`. It runs no earlier release, but puts back the servers' disks from before the note.
