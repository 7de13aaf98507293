# PG7. A reader of many files sets off `IN_CLOSE_WRITE`

Status: open, on a mount that may not use `fanotify`. It is fixed on root's mount on the host.

Found by reading, as what was left of [KE12](KE12-reader-sets-off-close-write.md).

## How it shows

A user reads over 256 files that other nodes are writing. The close of a later one tells a watcher that a writer has closed it. With a `request_timeout` in `fs.fuse`, so does the first.

## Cause

The mount bars leases with an open for writing. Only an open that never finishes is silent, and each of those keeps a thread.

## Fix

The files that `fanotify` opens for its events are silent too. So a mirror that gets no thread makes a group whose events open for writing, sets off one event, and keeps its file (`open_unreported` in `fuse/src/kernel/pages/fanotify.rs`).
Only root in the first user namespace may make such a group.

It costs each of those mirrors a group and two more opens, one mirror at a time. That was not measured.

## What else was weighed

With no limit, one user could take all of the mount's threads. With no mirror, a lease would outlive another node's write, which is worse than a false event. To refuse the reader would stop `tail -f` on a job's logs.

## Test

`as_root_nor_does_a_reader_of_many_such_files` and `known_bug_pg7_…` in `cli/tests/cluster/mounted/file_leases.rs`.
