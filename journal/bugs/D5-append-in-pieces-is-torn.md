# D5. An append that came in pieces was torn

Status: partly fixed

## How it showed

Two nodes appended lines of 4,800 bytes, each by one `writev` of 600 buffers. Every line was mixed with the other node's.

## Cause

The kernel's limit on a request is in pages, and each buffer takes at least one. Each request took the append lock anew.

## Fix

At the first piece, the mount reads the rest of the call from the caller's memory and appends it all (`fuse/src/appends.rs`). It acknowledges the later pieces without writing them again.
No lock is held between requests, so no time-out is needed, and a killed caller leaves all of its append or none. The limit is now 32 MiB, whatever the kernel's.

**Still open** for `io_uring`, for callers that the mount may not trace, and for an `io_submit` with several appends to one file. A request does not say whether another will follow.

## Test

`cli/tests/cluster/mounted/appends.rs`: `an_append_of_many_buffers_is_not_torn_by_another_mounts`, which fails without the fix, and `known_bug_d5_…`.

## Cost

Two more looks at the caller for an append by `writev`, and up to 32 MiB of memory for each user. An append whose later buffers cannot be read now fails with `EFAULT`, where it was short.
