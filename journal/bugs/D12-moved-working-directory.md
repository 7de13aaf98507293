# D12. `..` and `getcwd` led to the old place after another node moved the directory

Status: fixed

## How it showed

After the move, `unlink("../x")` removed the old parent's file, and `getcwd` gave the old path.

## Cause

The kernel answers both from its own tree of names, which only a lookup corrects.

## Fix

Before each step from a directory, the kernel asks for its attributes. If the `ctime` has changed since the mount last saw the directory in the place that the kernel has, the mount checks that place.
If it has moved, the mount finds the new path, and walks it from a thread of its own before it answers (`fuse/src/kernel/dentry/moves.rs`). The kernel moves a directory only while no call on that node holds the old parent's lock,
or the lock for renames, so the mount tries for up to 5 s. If that fails, the call gives `ESTALE`.

That left `getcwd`, which asks the file system nothing. So a mount holds a lease on each directory that its kernel knows, and a directory's rename waits until the holders have walked to the new place: see [inode-leases.md](../inode-leases.md).
The preload library keeps its own `getcwd` and `realpath`, because `rmdir` recalls nothing.

## What no system can fix

`sys_getcwd` (`fs/d_path.c`) takes the task's directory under RCU, and `prepend_path` follows `d_parent`. It calls no operation of the file system, no security hook and no `fsnotify` hook, so the mount can neither hold nor refuse it.
So the kernel's tree must be changed before the rename returns, and only that node can do it, under the parent's lock. If the node is frozen or cut off, or never frees that lock, either the rename waits without bound or `getcwd` gives the old path.
We wait for the lease to lapse, or 25 s for the lock. A user's own mount that has been detached has no path by which to walk, and counts as cut off.

## Test

`cli/tests/cluster/mounted/unasked.rs`: `getcwd_gives_the_new_path_…`, `two_mounts_can_rename_…`, `dot_dot_leads_to_the_new_parent_…` and `dot_dot_waits_…`. `testing/sim/src/scenarios/moves.rs` has lapses and elections.

## Cost

One more metadata request for a call on a relative path, if the starting directory has changed since the last. A directory's rename takes a second request and the slowest holder's walk, if another node knows that directory.
