# C4. `syncfs` confirmed bytes that were only in memory

Status: fixed

## How it showed

`syncfs` returned 0 on a buffered file, the mount was killed, and the file had its old bytes.

## Cause

The kernel sends `FUSE_SYNCFS` only to a `fuseblk` or virtiofs mount, or from FUSE 7.47 to root's if it asks. Linux 7.3 has 7.46. For any other it returns success by itself.

## Fix

Root mounts as `fuseblk`, on an empty loop device (`fuse/src/kernel/block_device.rs`), and also asks for `FUSE_HAS_SYNCFS`. The mount drains every buffer, and fails while a loss is unreported.
The preload library does the same by an ioctl, on any mount.

A first try, with a scratch file system, hung for good when its process was killed as the last in its mount namespace: the exit unmounts before it closes `/dev/fuse`, and waits for an answer to `FUSE_DESTROY`.
The mount now holds its namespace by a descriptor, which turns that order round. It hung likewise if `SIGKILL` came while it unmounted itself after `SIGTERM`,
so it now unmounts from a thread that has none of its descriptors.

A mount that cannot have a loop device is sent no request (`fuse_sync_fs` in `fs/fuse/inode.c`), and a dirty mapped page does not make `syncfs` wait either. So it now buffers nothing, and `syncfs` has nothing to save.
Its user can turn buffering back on with `--ignore-syncfs`, which says what is given up.

That fix took a loop device as proof, and so **lost confirmed writes on every kernel before 6.18**, which sends a `fuseblk` mount no request either. The mount now starts with buffering off, and calls `syncfs` on itself
(`fuse/src/kernel/support.rs`). Only the arrival of such a request turns buffering on. `as_root_a_mount_that_syncfs_does_not_reach_…` stands in for an old kernel with a seccomp filter.

Older kernels now reach the mount [through the loop device itself](../sync-on-old-kernels.md).

## Test

`cli/tests/cluster/mounted/unasked.rs`: `as_root_syncfs_saves_buffered_writes_or_fails`, the kill, and `as_root_what_syncfs_confirms_…` for a mount with no device. `own_mount.rs` has a user's own. `applications/unasked.rs` has the preload library,
and `endings.rs` the kill during the unmount.

## Cost

One loop device for each mount, and a new type in the mount table. `sync` on a node now waits for its buffers, up to the deadline. While a mount's process is stopped, `sync` and `umount` wait for it.
The preload library makes one ioctl in vain on a file system that is on another loop device. Two new questions from guests.
On a mount with no loop device, `--buffered` and `--disjoint` gain nothing without `--ignore-syncfs`, and files that are marked for buffering may still be written through the kernel under `stripeline run`.
