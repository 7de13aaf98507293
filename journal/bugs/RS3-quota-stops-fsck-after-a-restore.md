# RS3. One user's quota stops `fsck` after a restore

Status: fixed

Found by independent testing of the fixes for restores, by a model, at b0f8b60.

## How it showed

A file that had left the trash did not fit its owner's quota as the backup had it. Every whole `fsck` failed with "a quota is used up", so nobody's trash expired.

## Cause

[TO2](TO2-restore-expires-a-live-file.md)'s fix moved the file by an ordinary restore, which checks quotas.

## Fix

`fsck` moves nothing out of the trash ([RS2](RS2-fsck-scatters-a-trashed-tree.md)), so it needs no quota.

## Test

`a_used_up_quota_does_not_stop_the_check_after_a_restore`, in `node/tests/service/forgotten.rs`.

## Cost

That of RS2.
