# CN11. A program under `ulimit -v` aborted

Status: fixed

Found by independent testing of the connectors, by a model, at e16078b.

## How it showed

`dd bs=16M` died of `SIGABRT` at most limits from 60 to 300 MiB, and printed nothing.

## Cause

The library's threads and buffers took address space, and a failed allocation aborts.

## Fix

While `RLIMIT_AS` or `RLIMIT_DATA` is set, calls go through the kernel, and the library allocates nothing. No limit is high enough to ignore, because the program may need all of it.

## Test

`a_program_under_a_memory_limit_keeps_all_of_it`, also with the C API.

## Cost

Such jobs have no direct path. The mount's log says so.
