# CT3. Under `stripeline run`, a tracer's log was written over synced data

Status: fixed

Found by independent testing of the clients and connectors, by a model, at e7a6d55.

## How it showed

A program called glibc's `mtrace`, with the trace on one of descriptors 7 to 11. Every call succeeded, and its checkpoint began with trace lines.

## Cause

The library's threads have their own table of descriptors, but called the program's `malloc`. The trace's number there was the copy of the data file. A wrapper of `close` or `write` that logs would do the same.

## Fix

A process gets no threads, and so no direct path, if it replaces the allocator or a function by which those threads use descriptors, or sets `__free_hook` (`bypass/interposers.rs`). The preload library then allocates nothing for itself. The C API has the same rule.

Two other fixes were considered, and not built:

- **An allocator of our own.** glibc calls the program's as each thread starts and ends, so that would only make the bug rarer.
- **Keeping our descriptors at high numbers.** The program may use any number, trace lines would be dropped, and it does nothing for CT4 or CT6.

The rule sees only definitions that the loader prefers to libc's. A tool that patches code at run time, or that logs from some other function that is not listed, [still runs on the library's threads](WA7-unseen-tracer-runs-on-our-threads.md).

## Test

`a_function_that_a_program_replaces_runs_only_on_its_own_threads`, also with the C API.

## Cost

Programs with jemalloc, tcmalloc, a sanitizer, an MPI library that brings its own `malloc`, or an I/O profiler such as Darshan, go through the kernel. The mount's log says so.
