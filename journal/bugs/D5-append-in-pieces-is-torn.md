# D5. An append that came in pieces was torn

Status: partly fixed

## How it showed

Two nodes appended lines of 4,800 bytes, each by one `writev` of 600 buffers. Every line was mixed with the other node's.

## Cause

The kernel's limit on a request is in pages, and each buffer takes at least one. Each request took the append lock anew.

## Fix

At the first piece, the mount reads the rest of the call from the caller's memory and appends it all (`fuse/src/appends.rs`). It acknowledges the later pieces without writing them again.
No lock is held between requests, so no time-out is needed, and a killed caller leaves all of its append or none. The limit is now 32 MiB, whatever the kernel's.

The first form of this had three faults:

- `io_uring` can make a write on a thread that is leaving another `write`, whose bytes and flags were then taken for the append's. The call must now name this file, and its buffers must begin with the request's bytes.
- If the buffer was a mapping of a file on the same mount, the mount waited for itself while it held `/dev/fuse`, and could then not be killed. It now reads on a thread that has none of its descriptors.
- Such an append failed after a stall of 5 s. It now waits until the deadline.

**Still open** for `io_uring`, for callers that the mount may not trace, and for an `io_submit` with several appends to one file. A request does not say whether another will follow.

## Test

`cli/tests/cluster/mounted/appends.rs`: `an_append_of_many_buffers_is_not_torn_by_another_mounts`, which fails without the fix, and `known_bug_d5_…`.
`a_write_through_io_uring_takes_…` and two tests in `endings.rs` each showed one of the three faults.

## Cost

Three more looks at the caller for an append by `writev`, and up to 32 MiB of memory for each user. An append whose later buffers cannot be read now fails with `EFAULT`, where it was short.
