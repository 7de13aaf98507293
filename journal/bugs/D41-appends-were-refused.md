# D41. An unseen caller's `O_APPEND` write failed on a healthy cluster

Status: fixed

## How it showed

While another node kept emptying a log, 4 of 74 appends of 300 bytes failed with `EINTR`.

## Cause

A new call can take the inode's lock before the thread that ends the last one's turn ([D5](D5-append-in-pieces-is-torn.md)). It was then taken for a later piece, whose place had gone.

Reading the code showed a second way. The mount remembered only 17 of the sizes that it had given the kernel, so an append that waited through more was refused as an `RWF_NOAPPEND`.

## Fix

The kernel raises its size only when a call is over. A request now counts as a later piece only if that size is still below its offset, and the mount has not lowered it since. Any other goes to the new end.
The sizes that the kernel may keep are now a range, which forgets none.

## Test

`as_root_an_unseen_callers_appends_succeed_…` and `as_root_an_unseen_callers_append_is_not_cut_short_…` in `cli/tests/cluster/mounted/appends.rs`, and the unit test in `fuse/src/kernel/size/kept_sizes.rs`.
With the fix reverted, the first failed in three runs of three, and the unit test's first assertion fails. The second guards the other side: it fails if no request counts as a later piece.

## Cost

None now. [D5](D5-append-in-pieces-is-torn.md) has the present rule for later pieces.
