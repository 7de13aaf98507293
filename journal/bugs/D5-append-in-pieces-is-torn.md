# D5. An append that came in pieces was torn

Status: partly fixed. An unseen caller's append can be split by a truncate or a plain write, beside a read on its node.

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

A new call that was placed so would be lost, so the request must surely be a later piece. Either of two things shows that:

- The thread is the same, and so is its `write_bytes` in `/proc`, to which `fuse_direct_write_iter` adds each call's length before the first piece. That covers `io_uring` too. Linux has done so since 6.9 (commit 2e3f7dd08d70).
  The mount keeps the thread's file in `/proc` open. When it went by the id, a later thread with the same id and count lost its append beneath a truncate. That was seen with the mount's own thread delayed by 20 s.
- The kernel's size is still below the request's offset, and the mount has not lowered it ([D41](D41-appends-were-refused.md)).

## What is left

The first two of these are true answers, which a local file system gives too:

- A plain write where the rest of the call belongs makes it short. That write may not ask the metadata service, so it cannot wait for the turn. For the same reason, one that lands while a piece is under way overlaps it,
  as it does an append in one step: each byte comes from one of the two.
- A caller that is killed leaves the pieces that it has sent. SEMANTICS.md allows that of any call, and a local file system does the same.
- A call can be split, as follows.

If the mount may not trace the caller, or Linux is older than 6.9, only the second sign of a later piece is there. A `stat` or a lookup on the same node used to take it away, by giving the kernel a new size between two pieces.
The mount now has the kernel drop those replies while it keeps a turn. But a read at the gate must raise that size, or it would miss bytes, and so must a mapping's `stat`.
If the end has moved as well, the rest of the call goes to the new end.

Two histories then look the same to the mount. In one, a call is over, a truncate returns, and a second call takes the inode's lock ahead of the mount's thread. In the other, the first call is still going on. The request
has no field that differs. The bytes belong at the new end in the first, and would be lost beneath the truncate. To refuse them fails healthy appends, which was D41.

Two other fixes were built, and taken out:

- **A truncate takes the append's turn.** The appender decides when the kernel sends its next piece, since its buffer can be a page that never comes. In the tests' scene, root's `ftruncate` was still waiting
  when the run was ended after three minutes. So any writer could keep a log from being emptied for good, and a wait with a limit leaves the bug. It does nothing for a plain write, which may not ask the metadata service.
- **A traced call is gathered whole, whatever its size.** It was tried in memory, with a limit of 256 MiB. It was to leave all or none of a killed caller's append, but one of 200 MiB left 24 MiB. Its records land one by one,
  and the mount must give up on a caller that is killed.

## Test

`cli/tests/cluster/mounted/appends.rs`: the five tests with `not_torn` in their names, which fail without the fix.
`a_write_through_io_uring_takes_…` and two tests in `endings.rs` each showed one of the three faults.
The two with `not_cut_short` and the one with `not_split` hold back the last piece of a 33 MiB append until another mount has changed the file. So does `a_later_piece_of_an_append_does_not_overwrite_…`.
The unit test in `fuse/src/kernel/append/pieces.rs` is of a thread's id that is used again. `known_bug_d5_…` shows what is left.

## Cost

Three more looks at the caller for an append by `writev`, and up to 32 MiB of memory for each user. An append whose later buffers cannot be read now fails with `EFAULT`, where it was short.

A full request can have as few as 256 bytes, one from each page. So each append of that length whose call cannot be seen is unbuffered, and takes a thread, one more metadata request and a look at `/proc` for each piece. A piece is preceded by a read if another node has made the file reach into it. It fails with `EIO` if the mount
has been detached, moved or covered. See also [D41](D41-appends-were-refused.md).
