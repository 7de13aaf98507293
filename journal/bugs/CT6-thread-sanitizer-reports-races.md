# CT6. A ThreadSanitizer build failed under `stripeline run`

Status: fixed

Found by independent testing of the clients and connectors, by a model, at e7a6d55.

## How it showed

After one `pwrite` of 128 KiB, a program with one thread printed some 60 race reports, and exited with 66.

## Cause

The sanitizer saw the allocations and descriptors of the library's threads, but not their atomics and futexes.

## Fix

A sanitizer replaces `malloc`, so the process keeps to the kernel: see [CT3](CT3-trace-lands-in-a-data-file.md), which also has the cost.

## Test

`a_program_may_be_built_with_a_sanitizer`.
