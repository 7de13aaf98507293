# D1. A failed asynchronous write truncated the file

Status: fixed

## How it showed

A `libaio` write past the kernel's size failed, from a bad pointer or because its process was killed. The file lost another node's fsynced bytes.

## Cause

After such a write the kernel truncates to the size that it keeps (`fuse_direct_IO` calls `fuse_do_truncate`). The mount took any truncate that followed a probe of
`security.capability` for a program's. But an `O_TRUNC` open and a `getxattr` leave that probe too. For a caller with no thread id it looked for a failed write, and
a write can fail before any request is sent.

## Fix

A truncate through a descriptor now needs proof that a program asked for it (`fuse/src/kernel/size/rollbacks.rs`). Either `/proc` shows the caller in `ftruncate` of that file to that size, or the kernel has announced it:
to a probe from a caller that it cannot see, the mount answers that the file has capabilities, and the kernel then asks for their removal under the inode's lock, just before the change.

The call's number alone was not proof. `io_uring` can make an `O_DIRECT` write on a thread that is leaving any call, and `/proc` still shows that call, even an `ftruncate` of the same file. So the probe must come just before.

An announcement alone was not proof either. For callers with no thread id it was kept by inode, and a spare one was left by root's `removexattr`, by an `O_TRUNC` open that raced an `ftruncate`
(3 of 651 of those were refused), or by a kill. No counting can rule that out. Nor do the two requests differ: `fuse_do_setattr` (`fs/fuse/dir.c`) gives both the same valid bits, lock owner and
`FATTR_KILL_SUIDGID`. It adds times to an `ftruncate` only with the write-back cache, under which the kernel ignores the mount's sizes.

So there are now two rules. A mount that can trace everyone (root's, in the outermost process namespace) needs the probe, the removal and the change from one thread in a row, and sees that the removal is not the program's own.

Any other mount does the same where it can ([D42](D42-killed-write-outlives-a-truncate.md)), and otherwise goes by the size. `fuse_do_truncate` (`fs/fuse/file.c`) always names the size that the kernel keeps. At the announcement the mount waits for other nodes' buffers and for the changes that are under way, and has the kernel take a fresh size,
by a `stat` through a hidden path of its own (`fuse/src/kernel/aliases.rs`). It then notes every size that it gives the kernel.

- A truncate to any other size is a program's.
- A truncate to one of those sizes changes no size, so a spare announcement does no harm. That is right for a program's too: the file had that size during its call, and the truncate counts as made then.
- Such a truncate makes no cut at all. Even one at the file's own size would take an append that is under way ([D43](D43-rollback-cuts-an-append.md)).
  [D42](D42-killed-write-outlives-a-truncate.md) says how it ends writes that have failed.

Such a mount does without `FUSE_ATOMIC_O_TRUNC`, with which the kernel would set its size to zero unasked.

## Test

`cli/tests/cluster/mounted/rollbacks.rs`: five calls before the failed write, on a mount that sees its callers and on one that does not; writes through `io_uring`; spare announcements, with the file grown and cut
before and after. They fail without the fix. Three more show that a program's truncate still works: to the kept size, over another node's buffer, and beside `O_TRUNC` opens. `own_mount.rs` has a user's own mount.

## Cost

Two more looks at `/proc` for each `ftruncate`. For callers that cannot be traced, each truncate, `O_TRUNC` open, `chown`, `fallocate` and `copy_file_range` of an open file also takes a `stat`, and ends other nodes' buffering for a moment.
Their `ftruncate` fails with `EIO` if the file cannot be measured, if the mount has been detached, moved or covered, or if it names the very size that a racing read, page fault or preloaded write gives the kernel without a measure.
Their `getxattr` of `security.capability` gives `ENODATA` while the file is open. On a mount that cannot trace everyone, an `O_TRUNC` open is two requests, and the second is a resize as far as [K1](K1-rare-stale-sizes-and-attributes.md) goes.
