# D12. `..` and `getcwd` led to the old place after another node moved the directory

Status: partly fixed

## How it showed

After the move, `unlink("../x")` removed the old parent's file, and `getcwd` gave the old path.

## Cause

The kernel answers both from its own tree of names, which only a lookup corrects.

## Fix

Before each step from a directory, the kernel asks for its attributes. If the `ctime` has changed since the mount last saw the directory in the place that the kernel has, the mount checks that place.
If it has moved, the mount finds the new path, and walks it from a thread of its own before it answers (`fuse/src/moves.rs`). The kernel moves a directory only while no call on that node holds the old parent's lock,
or the lock for renames, so the mount tries for up to 5 s. If that fails, the call gives `ESTALE`.

**No fix is possible** for `getcwd` itself: it reads the kernel's tree (`fs/d_path.c`) and sends nothing. It is right once any call has gone through the moved directory. Only a rename that waits for every node
that has the directory cached would close that, and the mount is not told which directories are someone's working one. We did not build that.

## Test

`cli/tests/cluster/mounted/unasked.rs`: `dot_dot_leads_to_the_new_parent_…` and `dot_dot_waits_…`, which fail without the fix, and `known_bug_d12_…`.

## Cost

One more metadata request for a call on a relative path, if the starting directory has changed since the last. So creating files in the working directory takes one more each.
After a move, the new parent is listed to find the name. A few dozen bytes of memory for each directory that the kernel knows.
