# D10. `sync_file_range` confirms bytes that are only in memory

Status: partly fixed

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
On a local file system the call promises no durability either.

## Test

`cli/tests/cluster/mounted/applications/unasked.rs`: `sync_file_range_waits_for_buffered_writes`. `unasked.rs` has `known_bug_d10_…`, which shows the call without the library.

## Cost

Under `stripeline run`, it waits for the whole file and not only the range.
