# KE12. A reader sets off `IN_CLOSE_WRITE` for a file that is half written

Status: fixed, but for [two corners](#what-is-left)

## Who found it

Independent testing of the mount, by a model, at e16078b.

## How it shows

A node watches a file that another node has open for writing. Any program on the first node reads it, and the watcher is told that a writer has closed it. A watch on the directory is not. 2 of 2 runs.

## Cause

To break leases, the mount mirrors another node's writer with a real open for writing ([N4](N4-read-lease-outlives-a-write.md)). That open ends with the reader's close (`fuse/src/kernel/file_leases.rs`).

## Fix

The mirror is now an open that never finishes. `do_dentry_open` counts the writer and breaks leases before it asks the mount, and an open that fails sets off no event of `inotify` or `fanotify`. So the mount keeps that request, and refuses it when the mirror ends.

To keep a real open until the other node's writer ends, as was proposed, would keep the file system busy with no program using it, and no message tells of that end. The files of `fanotify`'s events are silent too, but only root on the host can have those ([PG7](PG7-many-readers-set-off-close-write.md)).

## What is left

On any other mount, a mirror is a plain open, as before, beyond a user's first 256 on a node or [the mount's share of threads](AP4-mirrors-use-up-threads.md), and if `fs.fuse.default_request_timeout` or `max_request_timeout` is set. The kernel would then end the mount over the unanswered request.

## Test

`a_reader_beside_another_mounts_writer_sets_off_no_close_write_event` in `cli/tests/cluster/mounted/file_leases.rs`.

## Cost

A sleeping thread for each mirror. It cannot be stopped or frozen, so a debugger or a freezer waits for it until the file is closed.
