# D9. A killed process's dirty mapped pages were dropped

Status: fixed

## How it showed

With `--shared-maps`, a process was killed during a stall. 28 of the 32 MiB that it had stored were lost.

## Cause

The write-back at exit carries the dying thread's id, so the mount gave it up. The kernel does not send such pages again.

## Fix

A write of mapped pages does not depend on its caller. It is never given up, and is not refused for want of room to wait in.

## Test

`cli/tests/cluster/mounted/stalls.rs`: `the_mapped_pages_of_a_process_that_is_killed_in_a_stall_are_written`. It fails without the fix.

## Cost

The process does not end until its pages are written, or the deadline passes. Answering sooner would let a later `msync` confirm bytes that are not on disk.
