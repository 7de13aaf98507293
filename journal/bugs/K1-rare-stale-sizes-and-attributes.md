# K1. Rare stale sizes and attributes

Status: partly fixed

## How it showed

SEMANTICS.md listed four. Three were staged:

1. A repeated call that entered through `/proc/self/fd/N` at another directory went by that directory's old mode.
2. A `stat` during a truncate by a caller that the mount may not trace gave the old size.
3. With `--shared-maps`, about one seek to the end in ten gave the old size beside starved threads in `stat`.

The fourth, a first splice that gives zeros, was not.

## Cause

1. The mount took the second call for the first, and answered from what it had fetched for that.
2. During a resize the kernel takes no size from the mount.
3. The kernel drops a reply if it has meanwhile taken another, though that is older. With shared mappings the mount may not store a byte to raise the size, and for an unseen caller it has no path by which to lower it.

## Fix

1. Fixed. Fetched attributes are reused only if the path starts with the mount point or at a directory of the mount.
2. Narrowed to an instant before and after the request: see [D18](D18-paused-seek-gives-old-size.md).
3. Open, and no fix was tried. Root could reach any kernel inode by `open_by_handle_at`, and `stat` it until the size is right in both directions.

The splice is open too, and was not reached.

## Test

`cli/tests/cluster/mounted/unasked.rs`: `as_root_a_repeated_call_…`, which fails without the fix, and `known_bug_k1_…`.

## Cost

A path that enters the mount through a symbolic link, a bind mount or from a directory outside takes two metadata requests for each step, where it took one in all.
