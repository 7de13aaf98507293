# D18. A seek to the end gave the size from before a truncate

Status: fixed

## How it showed

A mount was paused for 6 s during a seek to the end. The seek gave the size from before a truncate that had been fsynced before it began.

## Cause

The mount had made the kernel drop the seek's reply, and was lowering the kernel's size by a `stat`. That job timed out, and the seek was answered all the same.
Every look at a caller fell back in that way.

## Fix

Time in which the mount was paused no longer counts against a look. A look that a request needs, and that does time out, fails the request (`isolation::require`). By place:

| When this failed | it gave | Now |
|---|---|---|
| Lowering or raising the kernel's size for a seek | an old size | waits until the deadline, then `EIO` |
| Keeping a splice out of the page cache | old pages, later | `EIO` |
| Measuring for `io_uring` | 0 bytes | waits until the servers answer |
| Measuring for the preload library's copies and `libaio` reads | 0 bytes | `EIO` |
| A `stat` waiting for another user's resize | an old size, after 5 s | waits until the deadline, then `EIO` |
| Reaching a resizer's file, as when it may not be traced | an old size throughout the resize | the `stat` waits until the resize is answered |

What is left for callers that may not be traced is under K1 and D13: the mount cannot tell their `sendfile` from a page fault, nor lower the kernel's size for them.

## Test

`cli/tests/cluster/mounted/stalls.rs` pauses the mount at that very step, and has a `stat` during an unseen truncate. Both fail without the fix. `isolation.rs` has a test of the pause.
The other rows of the table have no test of their own.

## Cost

A user who keeps resizing a file can hold up another's `stat` of it on that node until the deadline. `io_uring` no longer fails at the deadline.
