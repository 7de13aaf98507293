# D13. Calls that the kernel answers from its kept size or pages

Status: open, tried

## How it showed

Another node added 4 KiB and fsynced. `libaio`, `copy_file_range`, `sendfile` and `splice` then read 0 bytes there. After a private mapping, `sendfile` gave overwritten bytes.

## Cause

No request reaches the mount. `fuse_direct_IO`, `generic_copy_file_checks` and `filemap_splice_read` compare the offset with the kernel's size first, and a page that is up to date is served as it is.

## Fix

None. [fuse.md](../fuse.md#a-read-that-starts-at-the-kernels-size) has five designs that were built and measured earlier, each of which harms a commoner call. The preload library covers the first four calls, and now fails
them if it cannot measure the file.

**Not yet tried:** pushing. A node with the file open for reading would hold a lease on its end, and a write that grows the file would wait until that node had raised its kernel's size. That needs a new kind of lease at
the servers, in the model first. It would still be wrong while a reader's mount is paused, because its kernel goes on answering after the lease has run out.

## Test

`cli/tests/cluster/mounted/unasked.rs`: `known_bug_d13_…`.

## Cost

None.
