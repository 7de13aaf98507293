# D5. An append that came in pieces was torn

Status: fixed. In one race with a mapping or a splice, the call is short or refused.

## How it showed

Two nodes appended lines of 4,800 bytes, each by one `writev` of 600 buffers. Every line was mixed with the other node's.

## Cause

The kernel's limit on a request is in pages, and each buffer takes at least one. Each request took the append lock anew.

## Fix

At the first piece, the mount reads the rest of the call from the caller's memory and appends it all (`fuse/src/kernel/append/placement.rs`). It acknowledges the later pieces without writing them again.
No lock is held between requests, so no time-out is needed. That covers calls of up to 32 MiB.

The first form of this had three faults:

- `io_uring` can make a write on a thread that is leaving another `write`, whose bytes and flags were then taken for the append's. The call must now name this file, and its buffers must begin with the request's bytes.
- If the buffer was a mapping of a file on the same mount, the mount waited for itself while it held `/dev/fuse`, and could then not be killed. It now reads on a thread that has none of its descriptors.
- Such an append failed after a stall of 5 s. It now waits until the deadline.

That left `io_uring`, callers that the mount may not trace, larger calls, and an `io_submit` with several appends to one file. A request does not say whether another will follow, but `fuse_direct_write_iter`
(`fs/fuse/file.c`) holds the inode's lock until the call is over. So after a piece that may not be the last, the mount keeps its turn to append, and a thread of its own queues for that lock
with a `removexattr` (`fuse/src/kernel/append/pieces.rs`). The turn ends when that request arrives.

A notification that invalidates a name would wait for the same lock with no path. It was not used, because its thread holds `/dev/fuse` meanwhile, so a mount that was killed then could hang for good.

The turn keeps out only other appends. At first, a truncate or a plain write that moved the end between two pieces made the call short. Now the turn remembers the generation and the offset at which the last piece
ended, and the next is written there even if the end has moved (`Sequel` in `client/src/session/append.rs`). That is the rule of [D6](D6-append-beside-a-truncate.md), which the records of an append in one step
follow too. The truncate is ordered after the whole append, and cuts it off. Nobody waits.

The first form of that also wrote over what a plain write had put in the piece's range, though that write had returned and been synced. No order of the two calls gives that. Now each piece measures the file,
and reads its range if the file reaches into it. If there are bytes that it would replace, it is not written, and the call is short. To write around them would be wrong if they were a dead writer's, which had landed late.

A new call that was placed so would be lost, so the request must surely be a later piece. A new call starts at the kernel's size, and a call changes that size only when it is over.
**So the mount keeps the kernel's size still during a turn, and a request at any other offset is a later piece.** It has the kernel drop the replies to `stat` and lookups. A read at the gate, a poll or a seek for data,
which must raise the size, waits for the turn to end, as a read on XFS waits for a write.

Before, such a read raised the size at once, and the rest of the call then went to the new end. A second sign covered traced callers on Linux 6.9 and later: the thread's `write_bytes` in `/proc`. It is no longer needed, and is gone.

## What is left

All of these are true answers:

- A plain write where the rest of the call belongs makes it short. That write may not ask the metadata service, so it cannot wait for the turn. For the same reason, one that lands while a piece is under way overlaps it,
  as it does an append in one step: each byte comes from one of the two.
- A caller that is killed leaves the pieces that it has sent. SEMANTICS.md allows that of any call, and a local file system does the same.
- A page fault or a splice can lower the kernel's size, and cannot wait, because the append's own buffer may be that page. If the end has moved too, the request is refused with `EBUSY`. The kernel reports a later piece's refusal as a short count.
  To refuse after every read as well would fail a log that is followed and rotated, which was [D41](D41-appends-were-refused.md).

Two other fixes were built, and taken out:

- **A truncate takes the append's turn.** The appender decides when the kernel sends its next piece, since its buffer can be a page that never comes. In the tests' scene, root's `ftruncate` was still waiting
  when the run was ended after three minutes. So any writer could keep a log from being emptied for good, and a wait with a limit leaves the bug. It does nothing for a plain write, which may not ask the metadata service.
- **A traced call is gathered whole, whatever its size.** It was tried in memory, with a limit of 256 MiB. It was to leave all or none of a killed caller's append, but one of 200 MiB left 24 MiB. Its records land one by one,
  and the mount must give up on a caller that is killed.

## Test

`cli/tests/cluster/mounted/appends.rs`: the five tests with `not_torn` in their names, which fail without the fix.
`a_write_through_io_uring_takes_…` and two tests in `endings.rs` each showed one of the three faults.
The two with `not_cut_short` and the one with `not_split` hold back the last piece of a 33 MiB append until another mount has changed the file. So does `a_later_piece_of_an_append_does_not_overwrite_…`.
`…_is_cut_short_by_a_truncate_and_a_page_fault` shows the refusal.

## Cost

Three more looks at the caller for an append by `writev`, and up to 32 MiB of memory for each user. An append whose later buffers cannot be read now fails with `EFAULT`, where it was short.

A full request can have as few as 256 bytes, one from each page. So each append of that length whose call cannot be seen is unbuffered, and takes a thread and one more metadata request. A piece is preceded by a read if another node has made the file reach into it. It fails with `EIO` if the mount
has been detached, moved or covered. See also [D41](D41-appends-were-refused.md).
