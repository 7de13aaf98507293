# WA2. A writer is killed if its mount dies just as it seizes it

Status: open

Found by [the promise check](../promise-check.md#after-the-fixes-to-mappings-restores-and-elections), at 9b5a378, in the run `all`. It is what is left of [EX9](EX9-held-writers-die-with-their-mount.md) and [WA1](WA1-appender-dies-with-its-mount.md).

## How it shows

Two nodes append to one log. One's mount is killed between seizing the appender and changing its registers. The appender gets `SIGKILL`, and not `ECONNABORTED`. No answer is wrong.

## Cause

The mount seizes a caller before a reply that is not yet true: a count for bytes that are not stored, or one that leaves the position wrong. The caller stops only after that reply, and `ptrace` can change neither its registers nor its options until then.
So if the mount dies in between, the caller must die too, or else it would see that reply.

## What was tried

WA1's fix cut the time down to that one step, which waits only for two processors.

The mount could reply with an error, and turn it into the count once the caller has stopped. That was judged by reading, and not built. After an error the kernel does not raise its size, and tells `inotify` nothing.
And a call of several requests would return a short count at a wrong position.

## Test

`known_bug_wa2_…` plays [`wa2.py`](../../testing/scenes/tests/wa2.py).

**Second reading, by a model.** Agreed. The death prevents a wrong answer. The other way was only read, so this is no proof.
