# What `fallocate` promises

## The problem

`posix_fallocate` of 100 times the capacity succeeded, because the call only set the size. A job that asks for its room first, so as to fail early, failed at the end instead.
Answering `EOPNOTSUPP` is no way out: glibc then writes a byte into every block.

## Options

None was timed.

| option | why not |
|---|---|
| Reserve room on the storage servers | Records are never updated in place, so no amount is enough for a range that is rewritten. Other users' writes would fail beside empty disks. |
| Check against the free space alone | Ten jobs can each be promised the same room. |
| Count a promise until its file is closed | `fallocate -l` closes at once. And a file that is open and written counts twice, which refuses a second job that fits. |
| Count it until the file is cut or deleted | Written bytes count twice for good. |

## What was built

The service keeps one row for each large file that has a promise (`meta/src/namespace/promises.rs`). It asks one member of each group how much of the range is stored, every 10 s and before any refusal, and drops the row once the range is written.
Writes send nothing more. A `fallocate` through a mount that reaches beyond 1 MiB costs one more request, and one commit if it is large and new.

The count is approximate in three ways. It assumes the code of new files. It takes overwrites in a chunk for new bytes, which errs toward accepting. And ranges that overlap in part count in full, up to the length of their hull.

## Tests

`sim/src/scenarios/space.rs`, and `fallocate_of_more_than_the_capacity_…` in `cli/tests/cluster/mounted/posix.rs`.

`bytes_that_are_written_…` found a mistake in the first version. It counted a file's stored bytes before the review that dropped the file's old promise, and so credited those bytes to a new range beyond them.
