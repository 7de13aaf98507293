# K11. A mount that was short of memory, threads or descriptors went without its checks

Status: fixed

## How it showed

It was found by reading. With the mount's limit on descriptors lowered to three, a seek to the end succeeded though the mount had not looked at the kernel's size. It was then open to the races of [K1](K1-rare-stale-sizes-and-attributes.md).

## Cause

When the mount failed to reach a kernel inode, it took every error but `EIO` to mean that there was no way, as on a detached mount (`fuse/src/caller/descriptors.rs`). Likewise, a resizer whose call could not be read from `/proc`
counted as finished, and a short read for the page cache was served if the mount had failed to lower the kernel's size.

## Fix

An error that may pass, such as `ENOMEM`, `EAGAIN` or `EMFILE`, now shows nothing. A seek fails with `EIO`. A `stat` and a short read try again until the deadline, and then fail.

## Test

`a_mount_that_can_open_nothing_…` in `cli/tests/cluster/mounted/unreachable.rs`. One is for the seek, and one for the resizer. No test covers the short read.

## Cost

Those calls wait or fail where they were usually answered rightly. The mount's own `stat` needs the metadata service. If that is away for a whole deadline, a fault on the last page of a file that has been shortened gives `SIGBUS`.
