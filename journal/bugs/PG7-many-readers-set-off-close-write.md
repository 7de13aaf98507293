# PG7. A reader of many files sets off `IN_CLOSE_WRITE`

Status: open

Found by reading, as what was left of [KE12](KE12-reader-sets-off-close-write.md).

## How it shows

A user reads over 256 files that other nodes are writing. The close of a later one tells a watcher that a writer has closed it. With a `request_timeout` in `fs.fuse`, so does the first.

## Cause

The mount bars leases with an open for writing. Only an open that never finishes is silent, and each of those keeps a thread.

## What else was weighed

With no limit, one user could take all of the mount's threads. With no mirror, a lease would outlive another node's write, which is worse than a false event. To refuse the reader would stop `tail -f` on a job's logs.

## Test

`known_bug_pg7_…` in `cli/tests/cluster/mounted/file_leases.rs`.
