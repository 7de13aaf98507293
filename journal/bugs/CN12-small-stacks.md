# CN12. A thread with a small stack crashed in a large write

Status: fixed

Found by independent testing of the connectors, by a model, at e16078b.

## How it showed

`SIGSEGV` in the first write of 1 MiB on a thread with 32 KiB.

## Cause

The client was set up, and its futures were built, on the caller's stack.

## Fix

A [deputy](../deputies.md) does all of that.

## Test

`a_thread_with_a_tiny_stack_may_make_large_calls`, also with the C API.

## Cost

See CN3.
