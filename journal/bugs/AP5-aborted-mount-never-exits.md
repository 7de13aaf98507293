# AP5. A mount that panicked never exited

Status: fixed

Found by independent testing of users' programs, by a model, at 0a51b52.

## How it showed

A program read a file that another node wrote, and the mount got `SIGABRT`. The mount outlived even `SIGKILL`, and its callers hung until `umount -f`.

## Cause

Before it dumps a core, the kernel waits for every thread, whatever `RLIMIT_CORE` says. Since [KE12's fix](KE12-reader-sets-off-close-write.md), one of them sleeps in a request to the mount itself.

## Fix

On each signal that would dump its core, the mount first makes itself undumpable, so the kernel skips that wait (`fuse/src/core_dumps.rs`). To do that from the start would give an ordinary user's mount no access to its own threads in `/proc`.

## Test

[`ap5.py`](../../testing/scenes/tests/ap5.py), played by `as_root_a_mount_that_aborts_beside_another_nodes_writer_exits`.

## Cost

The mount leaves no core dump. A panic is still logged.
