# CT13. Under `stripeline run`, a memory limit that is set late leaves less room

Status: open

Found by independent testing of the clients and connectors, by a model, at e7a6d55.

## How it showed

A program made a large write, and then lowered its own `RLIMIT_AS`. Its next large `malloc` failed.

## Cause

[CN11](CN11-abort-under-a-memory-limit.md)'s fix starts no threads under a limit. Threads that have started earlier keep their stacks, and glibc has reserved an arena of 64 MiB of address space for each.

## What was tried

Both ways out were tried with a C program that starts four threads, each of which calls `malloc` once.

| option | result |
|---|---|
| End the threads, and call `malloc_trim` | 257 MiB stay reserved. |
| Set `M_ARENA_MAX` to 1 only while they start | 1 MiB. But glibc keeps the first limit: four later threads got no arena after it was raised to 64. |

So ending the threads in `setrlimit` would not help, because glibc never unmaps an arena. Nor would an allocator of our own, because a thread that starts calls `malloc` anyway. `M_ARENA_MAX` would make all the program's threads share one lock. The client would have to move to another process.

## Test

`known_bug_ct13_a_limit_that_is_set_after_a_direct_call_leaves_less_memory`.

**Second reading, by a model.** Agreed for the two trials. That a thread calls `malloc` anyway holds for Rust's, and was not tried for a bare `pthread` with an allocator of our own.
