# CN8. A program with 2 MiB of thread-local data crashed

Status: fixed

Found by independent testing of the connectors, by a model, at e16078b.

## How it showed

`SIGSEGV` at the first large write of a program with `threadprivate` arrays.

## Cause

glibc takes the program's thread-local data out of each thread's stack, and the library's threads had 2 MiB in all.

## Fix

Their stacks have 2 MiB more than the thread-local segments of all loaded objects.

## Test

`a_program_may_have_much_thread_local_data`, also with the C API.

## Cost

None.
