# WA6. A program's own `memcpy` ran on the library's threads

Status: fixed

Found by reading. It was left by [CT3](CT3-trace-lands-in-a-data-file.md).

## How it showed

Under `stripeline run` or the C API, a wrapper of `memcpy` was called on threads that have their own table of descriptors. A line that it logged could have landed in a data file.

## Cause

Only replacements of the allocator and of calls on descriptors took the direct path away.

## Fix

So do those of `memcpy` and its like, of `mmap` and its like, of `syscall` and of the mutex (`bypass/src/interposers.rs`). [WA7](WA7-unseen-tracer-runs-on-our-threads.md) is what is left.

## Test

`a_function_that_a_program_replaces_runs_only_on_its_own_threads`.

## Cost

Such programs go through the kernel.
