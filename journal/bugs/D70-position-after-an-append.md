# D70. The position after an append ignores other nodes' writes

Status: open, for a caller that the mount cannot hold. It is fixed for the others.

## How it showed

SEMANTICS.md admitted it. One node opens an empty file with `O_APPEND`, another appends four bytes, and the first appends one. That byte is rightly the fifth, but the descriptor's position is 1, where it should be 5.

## Cause

The kernel starts an append at the size that it keeps, and adds the count in the mount's reply. The mount puts the bytes at the true end, but the reply has no field for an offset.

## Fix

The mount remembers, for each open file, where its last append ended and where the kernel thinks it did (`fuse/src/ops/seeks.rs`). After a `write`, `writev` or `pwritev2` that has appended at the position, the preload library asks
whether the two differ. If so, it makes a seek that the mount answers with the true end, unless another who shares the position has moved it. Neither step allocates, since signal handlers append to logs.
For any other caller the mount makes that seek itself (`fuse/src/caller/hold.rs`). It seizes the thread with `ptrace` before it answers, so the thread stops as it leaves the call.
The C API refuses `O_APPEND`, and has no position.

The mount also raises the kernel's size to the end of an append. Before, one append by another node put every later position out. Now it puts out only the next.

## Proof for what is left

A caller that the mount may not trace, or that has a debugger, cannot be held, and nor can a write through `io_uring`. Its position is wrong if another node has changed the size since this kernel last learnt it, or if that size is [far](../far-size.md).
To refuse those appends would fail a shell's `>>` from two nodes, and `lseek(fd, 0, SEEK_CUR)` sends no request that could be refused. No answer of the mount can prevent that:

- The position is set by `ksys_write` (`fs/read_write.c`), from the offset that `generic_write_checks` took from `i_size`, plus the counts in the replies. `fuse_direct_write_iter` (`fs/fuse/file.c`) sends no request before
  that check, so the mount cannot refresh the size when the call begins. [D4](D4-append-flags.md) goes through the hooks that might have served.
- A count cannot make up the difference. The program would see it, and `fuse_send_write` turns one that is larger than the request into `EIO`.
- The kernel cannot be made to begin again. `fuse_dev_do_write` rejects `ERESTARTSYS`, and any other error reaches the program, [which may not repeat the call](D40-overwrites-were-interrupted.md).
- A seek by the mount, on a copy of the descriptor, is overwritten if it comes before the call returns. After that it races with the program's next call. Only a debugger could hold the program in between, and the mount cannot be
  that for a caller that it may not trace, or that has one.
- Other nodes could be made to wait until this kernel has been told of each new size, as they do for mappings. But the kernel chooses the offset before the mount asks for the turn. So appends that race,
  which are what `O_APPEND` is for, would still get wrong positions, and each would wait for every node that has the log open.

## Test

`the_position_after_an_append_is_at_its_end_…` in `cli/tests/cluster/mounted/applications/preload.rs`. `the_position_after_an_append_…`, `a_descriptor_that_turns_to_appending_…` and `as_root_the_position_of_an_unseen_appender_…` in `cli/tests/cluster/mounted/appends.rs`.

## Cost

Under `stripeline run`, each `write` that goes to the kernel takes one more `fcntl`, on any descriptor. An append to a mount takes one more request to it, and two if the position was wrong.
On any mount, an append that follows another node's takes one notification, a thread and a stop. The mount answers one new `ioctl`.

## A mount that dies while it holds the caller

The promise check met this in 1 of 1,477 appends: the mount was killed 3 ms before the call returned, and the caller went on with the uncorrected position. It is now killed with its mount, as a held writer is.

`umount -f` at that instant leaves the mount alive, but fails its seek, and that failure was ignored. So was the preload library's. A held caller is now killed, and a preloaded call fails with the seek's error.
`as_root_an_append_does_not_succeed_if_an_abort_leaves_its_position_wrong` stages both. Since [WA1](WA1-appender-dies-with-its-mount.md) a held caller gets an error in both cases, once it has stopped. Before the fix the preloaded call succeeded. The held caller did not, probably because its mount ended first, which a mount with a buffer to drain does not.

## Still open

Independent testing of the documented limits, by a model, at e16078b, counted the remainder as a wrong answer. A mount that cannot see its callers could refuse an appender while another node writes the file, at the price of shared logs. For `io_uring`, every mount would have to.

Instead a blind mount's size now [follows the file's end](../blind-mounts.md), so an append through `O_APPEND` gets the right position unless it races with another node's write or comes during a pause. [`d70.py`](../../testing/scenes/tests/d70.py) shows that.
Those two cases stay, with `io_uring` and an `RWF_APPEND` at a far size. `known_bug_d70_…` in `mounted/blind.rs` shows the last.

We built the refusal of an unseen `RWF_APPEND` at a far size, and took it out. It ended the wrong position, but also refused `pwritev2` with an offset, which moves no position and was right. The mount gets the same request for both.

**Second reading, by a model.** Agreed for races and `io_uring`. Not agreed for `RWF_APPEND` at a far size: the refusal ended a wrong answer at the price of an error, so it should have stayed.
