# D1. A failed asynchronous write truncated the file

Status: partly fixed

## How it showed

A `libaio` write past the kernel's size failed, from a bad pointer or because its process was killed. The file lost another node's fsynced bytes.

## Cause

After such a write the kernel truncates to the size that it keeps (`fuse_direct_IO` calls `fuse_do_truncate`). The mount took any truncate that followed a probe of
`security.capability` for a program's. But an `O_TRUNC` open and a `getxattr` leave that probe too. For a caller with no thread id it looked for a failed write, and
a write can fail before any request is sent.

## Fix

A truncate through a descriptor now needs proof that a program asked for it (`fuse/src/rollbacks.rs`). Either `/proc` shows the caller in `ftruncate` of that file to that size, or the kernel has announced it:
to a probe from a caller that it cannot see, the mount answers that the file has capabilities, and the kernel then asks for their removal under the inode's lock, just before the change.

The call's number alone was not proof. `io_uring` can make an `O_DIRECT` write on a thread that is leaving any call, and `/proc` still shows that call.

**Still open** for callers outside the mount's process namespace, whose announcement is kept by inode and not by thread. If one's `O_TRUNC` open races another's `ftruncate` of the same file, the
`ftruncate` can be refused with `EIO`: 3 of 651 were, beside 89 such opens. One spare announcement is then left, until the next write, change or last close. Root's own `removexattr` of that name leaves one too.
An asynchronous write that fails before it is sent, in that interval, still truncates.

No counting can tell the two removals apart. Two ways to close the race are left to try. Without `FUSE_ATOMIC_O_TRUNC` every removal has its change, but each such open then widens K1.
Or every lookup by such a caller could lead to a lane of its own, so that no other call shares the opener's inode.

## Test

`cli/tests/cluster/mounted/rollbacks.rs`: five calls before the failed write, on a mount that sees its callers and on one that does not. A third has the write through `io_uring`. All fail without the fix.
`known_bug_d1_…` leaves a spare announcement.

## Cost

Two more looks at `/proc` for each `ftruncate`. For unseen callers, two more local requests for each truncate, and a metadata request for each `fallocate` and `copy_file_range`.
Their `getxattr` of `security.capability` gives `ENODATA` while the file is open.
