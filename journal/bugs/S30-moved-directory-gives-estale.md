# S30. A directory that another node had moved gave `ESTALE`

Status: partly fixed. It remains for simultaneous calls of one user on a mount that cannot see its callers

## How it showed

With no fault, one node moved `a/d` to `b/d`. On a second node, which had seen `a/d`, `mv b/d c/d` then failed with `ESTALE` every time. While other renames between directories
ran there, so did most calls on any path through `b/d`.

## Cause

A lookup that finds a known directory in a new place has the kernel move it in its tree. That needs the mount's lock for renames, and the kernel gives `ESTALE` if that is taken, even by the caller itself.
It retries once, and fails in the same way. Since [S21](S21-stuck-buffer-holds-the-rename-lock.md), a rename with buffered writes to wait for needed that one retry as well.

## Fix

The mount remembers the moved directory that each caller's last lookup has found. The second attempt begins with a request that holds no lock, and the mount then walks to the directory itself, until the
kernel has moved it (`fuse/src/moves.rs`). A rename that may have used its retry, for this or for a directory that has gone, is not answered with `ESTALE`. It waits under the locks, as one that the mount cannot recognize does.

## Test

`unasked::a_directory_that_another_mount_has_moved_can_be_moved_on` and the test after it, in `crates/cli/tests/cluster`.

## Cost

One more walk after such a lookup.

## What is left

A mount that cannot see its callers remembers one directory for each user, and the user's next request for attributes uses that up. So of two calls that a user makes at once, one can still fail there.
`known_bug_s30_…` in `fuse/src/moves.rs` shows the forgetting; the race itself has not been staged. The mount could make all of that user's requests wait for every such walk. But it cannot tell which of them hold the lock that the walk needs,
so they would stall everybody's renames until it timed out. That has not been built.
Such a call has changed nothing, and gives `ESTALE` and no wrong answer. It can be repeated.
