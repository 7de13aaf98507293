# K10. A user whose jobs were all blocked held up other users' `stat` of a mapped file

Status: fixed

## How it showed

It was found by reading, and then staged. A user blocks all 256 threads that the mount has for looks at her processes. Another node changes the size of a file that is mapped on her node, and she calls `fstat` on it.
Every other user's `stat` of that file then waited until her deadline.

## Cause

One call at a time has the kernel take a mapped file's new size (`fuse/src/kernel/pages/mappings.rs`). Hers took that turn, and kept it while it waited for a thread. A fault that lowers the size could do the same,
and so could a call that holds back writes for a new mode.

## Fix

Whoever has the turn takes a thread only if one is free. After any failure it gives up the turn, lets the writes go, and tries again 0.1 s later.

## Test

`a_user_with_no_thread_left_…` in `cli/tests/cluster/mounted/hostile_callers.rs`. Without the fix, the other user still waited after two minutes.

## Cost

None.
