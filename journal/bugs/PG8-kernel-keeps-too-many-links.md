# PG8. The kernel keeps too many links for a file that may be mapped

Status: open, for the count, and for a file that has been reached by its alias

Found by reading, as the cost of [KE14](KE14-link-gives-enoent.md)'s fix.

## How it shows

A file has several names, and is mapped or open with `O_RDWR`. `AT_STATX_DONT_SYNC` shows 1,024 links too many, and `IN_DELETE_SELF` may not come. A plain `stat` is right.

## Cause

The mount gives the kernel spare links, because at zero it would refuse a `link`.

## Fix

The spare links now go with the last name. The request does not name the file, but the caller's last lookup does, so the mount makes a `stat` of its own before it answers the `unlink` or `rename` (`fuse/src/kernel/links.rs`).
The kernel's count is then 0, where it was 1,024, and the event comes. That costs such a call one `stat`, and 5 s at most.

## What is left

No exact count can be kept before then, because the kernel lowers it after an `unlink` whether or not a reply has already done so.

The test of this fix found a second cause, which needs no link. The kernel keeps a file's [alias](../reaching-the-mount.md) in its cache, and sends the event only once that has gone too.
On a blind mount, a file that had been sought to its end or resized gave no event in 4 of 4 tries. A mount that may not open handles makes the `stat` above by the alias, so the fix does not help there.

Two ways to drop the alias at the last close were weighed, and not built:

- A notification takes the hidden directory's lock alone. It would queue behind a lookup there that waits for the metadata service, and keep out those that writes need.
- One more walk would have the kernel forget the name, but can make an unmount that follows the close find the mount busy.

## Test

`as_root_a_watcher_hears_that_a_linked_file_…` and both `known_bug_pg8_…` in `cli/tests/cluster/mounted/mapped_stores.rs`.
