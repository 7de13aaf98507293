# S30. A directory that another node had moved gave `ESTALE`

Status: fixed

## How it showed

With no fault, one node moved `a/d` to `b/d`. On a second node, which had seen `a/d`, `mv b/d c/d` then failed with `ESTALE` every time. While other renames between directories
ran there, so did most calls on any path through `b/d`.

## Cause

A lookup that finds a known directory in a new place has the kernel move it in its tree. That needs the mount's lock for renames, and the kernel gives `ESTALE` if that is taken, even by the caller itself.
It retries once, and fails in the same way. Since [S21](S21-stuck-buffer-holds-the-rename-lock.md), a rename with buffered writes to wait for needed that one retry as well.

## Fix

A directory's rename now returns only after the other kernels have moved it ([inode-leases.md](../inode-leases.md)). So a call that begins afterwards meets no moved directory, whoever its caller is, and the rules for unseen callers below are deleted.
A call of theirs that runs during the rename can still give `ESTALE`, as SEMANTICS.md says. `as_root_unseen_callers_can_move_on_directories_of_any_parents_at_once` is the scene that used to fail.

## The first fix

The mount remembers the moved directory that each caller's last lookup has found. The second attempt begins with a request that holds no lock, and the mount then walks to the directory itself, until the
kernel has moved it (`fuse/src/kernel/dentry/moves.rs`). A rename that may have used its retry, for this or for a directory that has gone, is not answered with `ESTALE`. It waits under the locks, as one that the mount cannot recognize does.

A mount that cannot see its callers keeps every such directory of a user's, until a walk there has ended. A second attempt must ask about the new parent before its lookup, so all of that user's requests about that parent wait for the walk.
One of them may be a rename that holds the lock which the walk needs. But a rename looks its names up first. So once the user has made another lookup in that parent, they wait only 250 ms.

## Test

`unasked::a_directory_that_another_mount_has_moved_can_be_moved_on` and the two tests after it, in `crates/cli/tests/cluster`.

## Cost

One more walk after such a lookup. On a mount that cannot see its callers, a user's rename into or out of that parent can hold the mount's lock for 250 ms more.
A `setxattr` on that parent asks about it under the parent's lock, with no lookup first. While a walk is due, it therefore holds that lock until the walk is given up, after 5 s. Beside a loop of those, four renames took 21 s, and all succeeded.
Simultaneous renames from one parent fail more often than under the old rule: 35 of 300 against 16 of 300, in five runs of each. The new rule is kept because the old one could fail any two calls of a user, even a `stat`, and also stalled for 5 s.

## What that left

On a mount that cannot see its callers, a second attempt and a rename that holds the lock can both ask about the same parent. The two requests are alike in every field. The first must wait for the walk, and the walk must wait for the second.
If the mount guesses wrong, the call fails. It has then changed nothing, and gives `ESTALE` and no wrong answer.

Three rules were built, and tried with four threads that each used 15 directories which another node had just moved. The table counts the calls that failed, in one run of each on a loaded machine.

| Who waits for the walk | `stat`, beside other renames | Renames from four parents | Renames from one parent |
|---|---|---|---|
| The user's next request, as it was before (two runs) | 3 and 3, with stalls of 5 s | 6 and 5 | 8 and 13 |
| All requests about the parent, until the walk ends | 0 | 0 | 3 of the first 10, which took 21 s |
| The next request, and those about the parent for 250 ms | 9 of 58, with stalls of 5 s | 2 | 5 |
| All requests about the parent, but only for 250 ms after another lookup there (kept) | 0 | 0 | 14 |
