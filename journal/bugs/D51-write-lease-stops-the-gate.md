# D51. A read under a write lease stops the read gate

Status: partly fixed

## How it showed

It came with [D13](D13-kernel-answers-from-its-caches.md)'s fix. Five processes each took `F_SETLEASE` with `F_WRLCK` on a file of their own, and read it. Their reads hung, and so did everyone's reads on that mount.
Any user could do it, for 45 s at a time.

## Cause

The kernel opens the file for the thread that takes a `fanotify` event. That open breaks the lease, and waits for it to end. The thread still counted as idle, so it was not replaced.

## Fix

The events' files are opened with `O_NONBLOCK`. The open then fails at once, and the kernel refuses that one read.

## What is left

The holder of a write lease gets `SIGIO` at its first read, and `EPERM` until it has given the lease up or made it a read lease. The kernel offers no way to allow an event whose file it could not open. It takes no `O_PATH`
for these opens, and sends permission events only with an open file. FUSE does not tell the mount of leases, so it cannot refuse them. A lease is of little use here in any case, because no other node's open breaks it.

## Test

In `cli/tests/cluster/mounted/gate.rs`: `as_root_a_read_under_a_write_lease_does_not_wait_for_the_lease_to_end` and `known_bug_d51_…`.

## Cost

None.
