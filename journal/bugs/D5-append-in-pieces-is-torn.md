# D5. An append that came in pieces was torn

Status: partly fixed. No append tears another. One that the mount cannot make in one step can still be cut by a truncate, a plain write or a kill.

## How it showed

Two nodes appended lines of 4,800 bytes, each by one `writev` of 600 buffers. Every line was mixed with the other node's.

## Cause

The kernel's limit on a request is in pages, and each buffer takes at least one. Each request took the append lock anew.

## Fix

At the first piece, the mount reads the rest of the call from the caller's memory and appends it all (`fuse/src/appends.rs`). It acknowledges the later pieces without writing them again.
No lock is held between requests, so no time-out is needed, and a killed caller leaves all of its append or none. That covers calls of up to 32 MiB.

The first form of this had three faults:

- `io_uring` can make a write on a thread that is leaving another `write`, whose bytes and flags were then taken for the append's. The call must now name this file, and its buffers must begin with the request's bytes.
- If the buffer was a mapping of a file on the same mount, the mount waited for itself while it held `/dev/fuse`, and could then not be killed. It now reads on a thread that has none of its descriptors.
- Such an append failed after a stall of 5 s. It now waits until the deadline.

That left `io_uring`, callers that the mount may not trace, larger calls, and an `io_submit` with several appends to one file. A request does not say whether another will follow, but `fuse_direct_write_iter`
(`fs/fuse/file.c`) holds the inode's lock until the call is over. So after a piece that may not be the last, the mount keeps its turn to append, and a thread of its own queues for that lock
with a `removexattr` (`fuse/src/turns.rs`). The turn ends when that request arrives. If a truncate or a plain write has moved the end between two pieces, the second is not written, and the call is short.

A notification that invalidates a name would wait for the same lock with no path. It was not used, because its thread holds `/dev/fuse` meanwhile, so a mount that was killed then could hang for good.

## What is left

The turn keeps out only other appends. So a call that is over 32 MiB, goes through `io_uring` or cannot be traced still lands piece by piece, which breaks promises P15 and P49:

- A truncate or a plain write that moves the end between two pieces makes the call short. Beside a `stat` on its node, the rest may go to the new end instead ([D41](D41-appends-were-refused.md)).
- A caller that is killed between two pieces leaves the earlier ones.

Two fixes are left to try, and neither has been built. A truncate could wait for the turn, since it goes through the metadata service anyway. And for a caller that it can trace, the mount could copy a call of any length
from the caller's memory to a spool, and append that in one step. We know of no fix for the rest. A plain write may not ask the metadata service, so it cannot wait for the turn. An unseen call's pieces cannot be held back
until the last, because each must be answered before the next is sent, and any of them may be the last.

## Test

`cli/tests/cluster/mounted/appends.rs`: the five tests with `not_torn` in their names, which fail without the fix.
`a_write_through_io_uring_takes_…` and two tests in `endings.rs` each showed one of the three faults.
`known_bug_d5_…` holds back the last piece of a 33 MiB append until another mount has emptied the file. No test stages the kill or the split.

## Cost

Three more looks at the caller for an append by `writev`, and up to 32 MiB of memory for each user. An append whose later buffers cannot be read now fails with `EFAULT`, where it was short.

A full request can have as few as 256 bytes, one from each page. So each append of that length whose call cannot be seen is unbuffered, and takes a thread and one more metadata request. It fails with `EIO` if the mount
has been detached, moved or covered. See also [D41](D41-appends-were-refused.md).
