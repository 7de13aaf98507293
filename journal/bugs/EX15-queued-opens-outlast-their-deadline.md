# EX15. Opens that queue in one directory fail only after many deadlines

Status: fixed

## Who found it

Independent testing of the documented limits, by a model, at e16078b.

## How it shows

Processes keep creating files in one directory, and the cluster stalls. At a deadline of 3 s, the last fails after 22 s on a default mount. On a mount in a container they end after 3, 8, 14, 20 and 26 s, and so on. 6 of 6 runs.

## Cause

[U1](U1-queued-calls-outlast-the-deadline.md)'s fix credits a call with its wait in the kernel, for which it must see the caller's thread (`fuse/src/limits/kernel_queues.rs`). By reading, a thread that it sees also loses its credit after five sleeps.

## Fix

A trace of each request showed two other causes for callers that the mount sees. A listing that fell between a create's two requests erased its credit. And a truncate spent its credit on asking for the file's capabilities.
So a credit now passes from such a first request to the thread's next, while requests on that inode are meeting their deadlines. A thread may also have slept once more for each request that has met one.

For an unseen caller, a request counts as having queued if it comes within a second of such a failure on its inode. That lasts for one deadline at most, so that a slow cluster cannot keep it going.
The same rule for all callers would delete the listing, but would also cut short a program that repeats its call.

## Test

[`ex15.py`](../../testing/scenes/tests/ex15.py) has both kinds of mount. [`ex11.py`](../../testing/scenes/tests/ex11.py) has truncates of one file.

## Cost

On a mount in a container, a call that follows another's time-out at once waits for a second instead of a deadline.
