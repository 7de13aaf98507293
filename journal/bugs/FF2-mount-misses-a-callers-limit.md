# FF2. A mount missed its caller's `ulimit -f`

Status: fixed

Found by independent testing of the fix of [D90](D90-far-size-shows.md), by a model. 7b02332 has it too.

## How it showed

Root's mount lacked `CAP_SYS_RESOURCE`, and its caller had another group. `make` got `SIGXFSZ` on a log of 8 bytes, though the limit had been set before the open.

## Cause

`prlimit` was refused, so the mount took its own limit for the caller's, and made the size far.

## Fix

It then reads the limit in `/proc` (`file_size_limit` in `fuse/src/kernel/size/far.rs`).

## Test

`as_root_a_mount_that_may_not_ask_for_a_callers_limit_…` in `cli/tests/cluster/mounted/appends.rs`.

## Cost

Not measured. Such a mount reads that file whenever a file's writer changes.
