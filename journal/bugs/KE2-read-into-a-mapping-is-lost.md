# KE2. A `read` into a shared mapping lost its bytes

Status: open, for pins that the mount cannot see. It is fixed for traced callers' reads from the mount.

Found by independent testing of the mount, by a model, at e16078b.

## How it showed

A program read records into a mapping of another file, as `readinto` on a `numpy.memmap` does. Each call succeeded, and up to 8% of the copy was zeros. It took a `stat`, an open, or another node's store to the same pages.

## Cause

The kernel pins the buffer's pages and fills them at the reply. An eviction takes a pinned page out of its file all the same.

## Fix

Opens and `stat` no longer evict. But the kernel also evicts at each `mmap` and around each write, before the mount hears of either, so ordering the mount's own evictions would not do.
Instead the mount stores the bytes through the caller's mapping and reads them back, before it replies (`fuse/src/kernel/pages/pins.rs`).

## What is left

The mount cannot find the buffer of an untraced caller, or of a read through `io_uring`. It hears nothing of an `O_DIRECT` read from another file system, a read from another FUSE mount, or RDMA.
Those still lose bytes if the page is evicted meanwhile: by a write to it on any node, an `mmap` or a resize on this one, or a lapse.

No request tells such a read from one into plain memory. To refuse it, a blind mount would have to refuse every read, or every fault of a file that is open with `O_RDWR`, which SQLite needs.

One more way was worked out, and not built. A pin dirties its page, so every loss follows a write-back. The mount could hold that until the reads under way are answered, and then fetch the page again (`FUSE_NOTIFY_RETRIEVE`).
But a read of several pages pins the first, and faults on the second, before it sends its request. The mount would not know to wait for it.

## Test

`cli/tests/cluster/mounted/mapped_stores.rs`: `a_read_into_a_mapping_…`. `known_bug_ke2_…` shows what is left.

## Cost

Not measured. While any file on a mount is both mapped and open with `O_RDWR`, each read there takes a look at its caller's system call and list of mappings.


## Why waiting cannot close it

A direct read from another file system pins the page, and sends this mount nothing but that page's fault, which may have come long before. Any later `mmap` of the file then evicts the page in the kernel, and the mount hears only a write-back.
It gets the same requests if a program has simply stored to the page. No later request says that the transfer has ended, so it has nothing to wait for. The only refusal that helps is that of every page of an `O_RDWR` file.

**Second reading, by a model.** Agreed that waiting cannot close it. But the entry names a refusal that would, at the price of writable mappings, and none was built, even for a mount in a container. So it is a choice, and no proof.
