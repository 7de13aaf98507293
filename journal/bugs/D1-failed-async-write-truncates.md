# D1. A failed asynchronous write truncated the file

Status: fixed

## How it showed

A `libaio` write past the kernel's size failed, from a bad pointer or because its process was killed. The file lost another node's fsynced bytes.

## Cause

After such a write the kernel truncates to the size that it keeps (`fuse_direct_IO` calls `fuse_do_truncate`). The mount took any truncate that followed a probe of
`security.capability` for a program's. But an `O_TRUNC` open and a `getxattr` leave that probe too. For a caller with no thread id it looked for a failed write, and
a write can fail before any request is sent.

## Fix

A truncate through a descriptor now needs proof that a program asked for it (`fuse/src/rollbacks.rs`). Either `/proc` shows the caller in `ftruncate`, or the kernel has announced it:
to a probe from a caller that it cannot see, the mount answers that the file has capabilities, and the kernel then asks for their removal under the inode's lock, just before the change.

For callers outside the mount's process namespace the announcement is kept by inode, not by thread. If one's `O_TRUNC` open races another's `ftruncate` of the same file, the `ftruncate` can be refused
with `EIO`. One spare announcement is then left, until the next write, change or last close. Root's own `removexattr` of that name leaves one too. A write that fails unseen in that interval would still
truncate. That is by reasoning, and was not staged.

## Test

`cli/tests/cluster/mounted/rollbacks.rs`: five calls before the failed write, on a mount that sees its callers and on one that does not. Both tests fail without the fix.

## Cost

One more look at `/proc` for each `ftruncate`. For unseen callers, two more local requests for each truncate, and a metadata request for each `fallocate` and `copy_file_range`.
Their `getxattr` of `security.capability` gives `ENODATA` while the file is open.
