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

The holder of a write lease gets `SIGIO` at its first read, and `EPERM` until it has given the lease up or made it a read lease. With a gate, such a read cannot be made to work:

- `create_fd` opens each event's file with `dentry_open`, which calls `break_lease`. Any open conflicts with a write lease, and `fanotify_init` takes no `O_PATH` for these (tried: `EINVAL` on Linux 7.3).
- `fanotify_read` denies a permission event whose file could not be opened, even with `FAN_REPORT_FD_ERROR`. A group that reports file handles in place of open files gets no permission events.
- FUSE does not tell the mount of a lease, so it can neither refuse one nor exempt that file before the first read.

The kernel would refuse the lease itself, with `EAGAIN`, if the mount kept a second open of every file. We did not build that. It would only change which call fails, and since a close is reported late, every
unmount that follows one could find the mount busy. A write lease is of little use here in any case, because another node's reader does not break it.

## Test

In `cli/tests/cluster/mounted/gate.rs`: `as_root_a_read_under_a_write_lease_does_not_wait_for_the_lease_to_end` and `known_bug_d51_…`.

## Cost

None.

**Second reading, by a model.** Agreed that the read cannot work behind the gate. Not agreed that a second open only changes which call fails: programs expect `EAGAIN` from `F_SETLEASE` and go on, but not `EPERM` from a read.
