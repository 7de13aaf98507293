# D10. `sync_file_range` confirms bytes that are only in memory

Status: fixed

## How it showed

It returned 0 on a buffered file, the node died, and the bytes were lost. `syncfs` did the same: see [C4](C4-syncfs-leaves-buffers.md).

## Cause

`sync_file_range` (`fs/sync.c`) writes and waits for the file's dirty pages, and calls no method of the file system. The mount's buffer is not in the page cache, so there are none.

## Fix

Under `stripeline run`, one that waits is an `fdatasync`.

**No fix is possible** through the kernel, short of buffering in the page cache, which writes whole pages and so would undo a neighbour's bytes. The mount can put clean pages there, but cannot make one dirty.
Two more ways were checked against the source. The mount could dirty a page through a mapping of its own, but the call waits only for pages in its range, and `fuse_direct_io` (`fs/fuse/file.c`) writes
and drops those at each write, so every buffered byte would go through the page cache after all. Or it could make the call fail, by failing a write-back so that the mapping keeps an error. But `fuse_fsync` and
`fuse_flush` return that error before they ask the mount, so `fsync` and `close` would fail too.

**None is needed, because the call confirms nothing.** Its manual page (`sync_file_range(2)`, under "Warning") says that it writes no metadata, that it does not flush a disk's write cache, and that unless the
program overwrites blocks that already exist, "there are no guarantees that the data will be available after a crash". It adds that a program cannot know whether a write is such an overwrite, and that on a file system
that copies on write none is. Stripeline never overwrites in place. So no program may rely on the call, here or on ext4. SEMANTICS.md now says so.

## Test

`cli/tests/cluster/mounted/applications/unasked.rs`: `sync_file_range_waits_for_buffered_writes`. `unasked.rs` has `as_root_fsync_still_reports_…`: without the library, the call takes nothing from a later `fsync`.

## Cost

Under `stripeline run`, it waits for the whole file and not only the range.
