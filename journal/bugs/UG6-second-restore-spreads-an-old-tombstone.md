# UG6. A second restore freed a rewritten file by a tombstone that no server had got

Status: fixed

Found by independent testing of the fixes for restores and the trash, by a model, at 0a51b52.

## How it showed

A backup was taken just after a file's burial, and the cluster lost power. An older backup brought the file back, and a job rewrote it. Restoring the later backup freed 6 synced MiB.

## Cause

[OR4](OR4-second-restore-frees-a-rewritten-file.md)'s fix spared only the deleted files that still had inodes.

## Fix

Tables that have missed a whole era drop their tombstones, and learn the servers'. `fsck` links what is left.

## Test

`only_a_takeover_of_this_release_spares_deleted_files`, in the tests of `meta`.

## Cost

Files that were deleted just before that backup can appear in `lost+found`.
