# PG8. The kernel keeps too many links for a file that may be mapped

Status: open

Found by reading, as the cost of [KE14](KE14-link-gives-enoent.md)'s fix.

## How it shows

A file has several names, and is mapped or open with `O_RDWR`. `AT_STATX_DONT_SYNC` shows 1,024 links too many, and `IN_DELETE_SELF` may not come. A plain `stat` is right.

## Cause

The mount gives the kernel spare links, because at zero it would refuse a `link`.

## What else was weighed

A `stat` by the mount after the last `unlink` would bring the event. But the request does not name the file, and the call holds a directory's lock that the `stat` may need. Made later, it races with the close.
No exact count can be kept, because the kernel lowers it after an `unlink` whether or not a reply has already done so.

## Test

`known_bug_pg8_…` in `cli/tests/cluster/mounted/mapped_stores.rs`.
