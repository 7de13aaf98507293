# D14. A mount whose `$TMPDIR` was on itself deadlocked

Status: fixed

## How it showed

After a stall of a few seconds under heavy writes, the mount never answered again.

## Cause

The threads that read requests park writes in temporary files. Each ended up waiting for a request that only they could read.

## Fix

The directory is chosen and opened before the mount is made (`fuse/src/limits/parking.rs`). It is the first of `$TMPDIR`, `/var/tmp` and `/tmp` that takes a file, and is neither on FUSE nor under
the mount point. So two mounts cannot park on each other either.

## Test

`cli/tests/cluster/mounted/stalls.rs`: `a_mount_whose_tmpdir_is_on_itself_outlasts_a_stall`. It fails without the fix.

## Cost

The mount keeps that directory's file system busy.
