# K1. Rare stale sizes and attributes

Status: fixed. For the zeros of a splice, see [EX6](EX6-unseen-splice-gives-zeros.md).

## How it showed

SEMANTICS.md listed four. Three were staged:

1. A repeated call that entered through `/proc/self/fd/N` at another directory went by that directory's old mode.
2. A `stat` during a truncate by a caller that the mount may not trace gave the old size.
3. With `--shared-maps`, about one seek to the end in ten gave the old size beside starved threads in `stat`.

The fourth, a first splice that gives zeros, was staged later: one node cuts a file and grows it again, while threads on another seek to its end and send it.

## Cause

1. The mount took the second call for the first, and answered from what it had fetched for that.
2. During a resize the kernel takes no size from the mount.
3. The kernel drops a reply if it has meanwhile taken another, though that is older. With shared mappings the mount may not store a byte to raise the size, and for an unseen caller it has no path by which to lower it.
4. A short read for the page cache leaves zeros, and lowers the kernel's size to hide them. The kernel skips the lowering if its size has changed since it asked.

## Fix

1. Fixed. A walk no longer reuses attributes: see [D71](D71-repeated-call-sees-an-old-directory.md).
2. Fixed. If it cannot see the call behind the kernel's probe, the mount reaches the kernel inode by `open_by_handle_at`, and treats it as being resized until the kernel forgets it.
3. Fixed. The size is raised by [a store of no bytes](A2-copies-need-the-last-byte.md), which is safe beside shared mappings. Root lowers it through the same handle.
   A seek also waits for the polls and copies that measured the file before it did, whose stores could undo that.
4. Fixed where the [read gate](D13-kernel-answers-from-its-caches.md) sees the call, because it sets `O_DIRECT` before any page is read. The gate alone does not cure it for an unseen caller, whose splice cannot be told from a page fault:
   the staged race still gave zeros there. An error is no answer either, because a mapping of the last page would get `SIGBUS`.

A mount that may open no handle, such as a user's own, uses the file's alias (`fuse/src/kernel/aliases.rs`). At first only an open file had one, and 6 calls of `stat` in 1,000 missed a write beside unseen truncates by name.
A file now also has one once an unseen caller has prepared to resize it, and none of 3,000 missed. Its lookup gives true attributes, so that the kernel drops no other call's reply.

Both ways start at the mount point, so a mount that has been detached, moved or covered has neither. There an unseen caller's seek to the end fails with `EIO` if the kernel has ever been given a size above the file's.
The replies that are still on their way are dropped first. That also refuses a seek after this node's own truncate, though the kernel's size is then usually right.
If the file has grown past that size during the seek, the kernel is given the newer size, for it may keep one from before a truncate. That was found by reading, and has no test.
Case 2 remains there for unseen callers.

### Why the rest cannot be fixed

**The splice.** `filemap_splice_read` (`mm/filemap.c`) takes a reference to each page, then reads `i_size`, and hands on the bytes below that. It holds no lock between those two steps, and does not look at the page again.
So an eviction does not reach a page that it has taken, and the mount is never told when it has read the size. Once a last page has been padded with zeros, there is thus no moment from which the size is safe to raise.
The mount has three choices, and each is worse:

- Never to raise the size again while the file is open gives the old end to every later seek.
- To fail the short read gives `SIGBUS` to every mapping of a last page, which includes programs and libraries. A request of `fuse_read_folio` or `fuse_readahead` is the same for a splice and a fault.
- To refuse the call at the gate refuses every read of that caller, for the event is the same for all of them.

Setting `O_DIRECT` takes the caller's descriptor, and `pidfd_getfd` takes the right to trace it.

**The old size on a detached mount.** `fuse_change_attributes` (`fs/fuse/inode.c`) drops a reply that comes during a resize, and the mount is not told. No notification lowers `i_size`.
So the mount can only check by a `stat` of its own, which needs a path to the kernel inode. A detached mount has none, unless it keeps a descriptor on itself, and then it could never be unmounted.
Nor is it told when an unseen resize has left the kernel, so the `stat` has nothing to wait for. To refuse, it would have to fail every request for the attributes of a file that an unseen caller has ever resized,
for it cannot tell that caller's `stat` from the check that an open begins with. Such a file could then never be opened again.

**The splice on a detached mount** has the same three choices as above. Its short read could be refused only if the file has been shortened, but that would still kill every program that maps that file's last page.

The mount now lowers the size by a `stat` before it answers an unseen caller's short read (see D13). The race beside a seek was then not met in four runs of two minutes, so the test shows a mount that has been moved, and can make no such `stat`.

### The old mode beside a write

This was found later, and is fixed. A write or a seek to the end makes the kernel drop the attributes that are on their way to that inode, and `fuse_permission` then goes by the mode that it had. After another node's
`chmod`, 13 calls of `access` in 223 were wrong beside a writer, and 6 in 375 beside a seeker.

When the mode or the owners of an open file have changed, the mount now has the kernel take them by a `stat` of its own before it answers (`fuse/src/kernel/dentry/modes.rs`). If that is dropped too, it holds back the answers to
that file's writes, for up to 2 s each, and tries again. It goes on until the kernel has them, and fails with `EIO` at the deadline. A mount that is detached or covered has no path for that `stat`, so there
every call but a `stat` that needs the file's mode fails with `EIO`, until the file has been closed.
The test is `a_permission_is_checked_…` in `mounted/mappings.rs`. It costs one more `stat` after each such change by another node.

That fix at first tried again even if the file had been deleted since it was measured, so the call waited for the deadline. With the mount paused for 3 s among 40 calls of `stat` while another node deleted their files,
27 had not returned 4 s later. The call now ends as if it had come after the deletion, and none of 40 waited. `a_stat_ends_if_its_file_is_deleted_…` in `mounted/hostile_callers.rs` stages it.

### A refresh that fails

On an overloaded machine, one `stat` beside a `fallocate` missed a write that had returned. If the mount could not refresh the kernel's size within 5 s, or could not look at the resizer, it let the `stat` through unless
it was serving the resize just then. But the kernel takes no size from a little before that until a little after. The `stat` now tries again until its deadline, and then fails. A resizer that cannot be looked at
is no longer taken to have finished, and one that cannot be looked at when it begins counts as unseen. The cost is that such a `stat` waits.

The mount's log of that run was not kept, so it is not certain that this was its cause. It was staged in a patched build that failed two refreshes in three, and left each `fallocate` unserved for a second. The old rule missed 15 writes of 15, and the new one none. The two tests in `fuse/src/kernel/size/resizes.rs` about failed looks cover the rule.

One case is left, which was found by reading and has not been staged. A `stat` that was answered before a resize began relies on the refresh at the kernel's probe. If that refresh fails too, and the `stat`'s thread
gets no processor until the resize is under way, it gives the old size. The kernel ignores an error from the probe, so the mount cannot refuse the resize there,
and once the resize's own request comes, the kernel already ignores sizes. All that the mount can do is to hold the probe. But it is never told when a reply has been taken, so no wait with a limit is long enough.
A wait with none would keep the file's lock, and the resize beyond its deadline, for as long as the servers are away or some user keeps a thread from running.

That case is now closed. The mount claims at the probe that the file has capabilities, so the kernel asks for their removal under the inode's lock, and it does heed an error from that. The refresh is made there, and the resize
fails if the refresh does. The mount no longer follows resizers in `/proc`: a resize is over at the next request that holds the lock ([far-size.md](../far-size.md)).

### Two resizes that overlap

This was found by reading, and is fixed. A file that keeps growing may never be measured twice at one size, so a waiting `stat` was let through once the kernel's size had risen above both its last value and the measured one.
But the rise can come from the late answer to a resize that another node's truncate has since undone. If a second resize was under way by then, the `stat` gave that size, and missed the truncate.
The mount now measures again after the rise, and lets the `stat` through only if the file is at least that long. `a_rise_lets_a_stat_through_…` in `fuse/src/kernel/size/resizes.rs` covers the rule.

## Test

`mounted/unasked.rs`: `as_root_a_repeated_call_…`. `mounted/gate.rs`: `as_root_a_first_splice_…`. `mounted/coherence.rs`: `with_shared_maps_a_seek_…`, `as_root_an_unseen_seek_…` and `as_root_a_stat_sees_…`, the last two also with no handles. Without the fixes
these missed 6 sizes of 150, 11 of 100 and 1 of 200. `as_root_a_stat_of_a_closed_file_…` there is a race too, and often passes without its fix, but `as_root_a_stat_looks_at_…` in `mounted/walks.rs` never does. The refusals are in `mounted/unreachable.rs`.

## Cost

A path that enters the mount through a symbolic link, a bind mount or from a directory outside takes up to two metadata requests for each step, where it took one in all.
Each use of a handle opens the mount point, which takes two more. An unseen caller's seek to the end uses two handles. Once such a caller has resized a file or changed its owner, each `stat` of it uses at least one.
On a mount with no handles that is now so for a closed file too, which is measured once more for each use of its alias.
