# D12. `..` and `getcwd` led to the old place after another node moved the directory

Status: partly fixed

## How it showed

After the move, `unlink("../x")` removed the old parent's file, and `getcwd` gave the old path.

## Cause

The kernel answers both from its own tree of names, which only a lookup corrects.

## Fix

Before each step from a directory, the kernel asks for its attributes. If the `ctime` has changed since the mount last saw the directory in the place that the kernel has, the mount checks that place.
If it has moved, the mount finds the new path, and walks it from a thread of its own before it answers (`fuse/src/kernel/dentry/moves.rs`). The kernel moves a directory only while no call on that node holds the old parent's lock,
or the lock for renames, so the mount tries for up to 5 s. If that fails, the call gives `ESTALE`.

The preload library's `getcwd`, `get_current_dir_name` and `realpath` first walk from the working directory to the top of the mount, so under `stripeline run` they are right.

**No fix is possible** for the bare system call. `sys_getcwd` (`fs/d_path.c`) takes the task's directory under RCU, and `prepend_path` follows `d_parent`. It calls no operation of the file system, no security
hook and no `fsnotify` hook, so the mount can neither hold nor refuse it. Its one error, `ENOENT`, needs the name to have been unhashed beforehand. So the kernel's tree must be changed before the rename returns,
and only the mount's process can do that. If that is paused or cut off, either the rename waits without bound, or `getcwd` is wrong. A poll would only shorten the time, and a rename that waited for running mounts would
have to wait for every node that has ever looked the directory up, because the mount is not told of a `chdir`. We built neither.

## Test

`cli/tests/cluster/mounted/unasked.rs`: `dot_dot_leads_to_the_new_parent_…` and `dot_dot_waits_…`, which fail without the fix, and `known_bug_d12_…`. `applications/unasked.rs`: `getcwd_gives_the_new_path_…`.

## Cost

One more metadata request for a call on a relative path, if the starting directory has changed since the last. So creating files in the working directory takes one more each.
After a move, the new parent is listed to find the name. A few dozen bytes of memory for each directory that the kernel knows.
A preloaded `getcwd` in a mount takes a metadata request or two for each directory above it.
