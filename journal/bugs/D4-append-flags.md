# D4. `RWF_APPEND` overwrote other nodes' bytes, and `RWF_NOAPPEND` appended

Status: partly fixed

## How it showed

One node appended and fsynced. Another then wrote with `RWF_APPEND`, over those bytes. No fault or race was needed.

## Cause

A write request has the descriptor's flags, and of the call's only `O_SYNC` and `O_DSYNC`. For `RWF_APPEND`, its offset is the size that the kernel keeps.

## Fix

The mount looks at the system call behind every write (`fuse/src/appends.rs`). That covers `pwritev2` and `libaio`. Looking only at writes that start at the kernel's size would need a true copy of
that size, which the mount cannot keep, because it is not told which replies the kernel drops. Where one `io_submit` has both an append and a plain write to one file, the plain write is refused,
and so is the append if the two could be confused.

`io_uring` shows its flags nowhere. But it polls before it writes, and the mount now brings the kernel's size up to date there. So its `RWF_APPEND` goes after every write that had returned.

**Still open:** `io_uring`'s `RWF_APPEND` is not atomic against a concurrent append, and is not helped with `O_NONBLOCK`, `IOSQE_ASYNC` or `--shared-maps`. Its `RWF_NOAPPEND` appends.
A caller that the mount may not trace has both faults. Its request is the same to the bit as a `pwrite` at that offset, which is what a rank sends for its slab, so the mount cannot refuse it.

## Test

`cli/tests/cluster/mounted/appends.rs`: three tests of the flags, which fail without the fix, and `known_bug_d4_…`.

## Cost

Each write through the kernel waits for one read of `/proc` on another thread. On a busy machine, with a debug build, the median buffered write of 8 KiB went from 13 to 16 µs to 44 to 75 µs.
For an unbuffered write of 1 MiB, of about 5 ms, the difference was within the noise. The published figures for small buffered calls are from before this.
A write through `io_uring` takes two more round trips.
