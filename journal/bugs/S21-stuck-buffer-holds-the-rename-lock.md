# S21. One user's stuck buffer held up the node's renames and `syncfs`

Status: partly fixed. Most renames are; `syncfs` cannot be

## How it showed

One user was at her limit of unfinished records, and moved a file with buffered writes to another directory. Another user's rename between two directories of their own took 11 s, until her records were settled.
From reading: `syncfs` waits for her buffers too, and fails for everyone while she keeps a file that has lost writes. Any user can choose buffered writes. No answer is wrong.

## Cause

A rename waits for its file's buffer, so that it never publishes a file that lacks writes. Through a rename between directories the kernel holds one lock for the whole mount, and the mount first hears
of the file under that lock. The search of a directory's tree in [S20](S20-directory-rename-waits-for-others.md) is made under it too. `syncfs` promises all of the mount's writes, whoever made them.

## Fix

A rename or a link that has anything to wait for is answered with `ESTALE`. The kernel drops its locks and makes the call again, and the mount waits in the first request of that attempt, which holds no lock (`fuse/src/publishing.rs`).
A caller that the mount cannot recognize waits under the lock, and fails after 2 s if other users are active.

A stuck write that is not buffered holds its inode's lock, for which a rename waits under the mount's. So the rename of a user who is at a limit is given a fresh lane. The lookups of a call that the mount cannot trace count as a rename's while several users are active.

That missed a write that waits for servers that are down, and a file that another user renames. At `32bb042`, with two of six servers stopped, one user wrote and then moved the file, and another user's rename took the 20 s until they were resumed.
So the mount now keeps track of the writes, truncates and `fsync`s under way on each inode (`fuse/src/inode_locks.rs`). A traced rename's lookup waits for those, and gives a fresh lane after 250 ms, as it does if the file cannot be measured.
The wait for buffered writes and the check for losses go by the file and not by the lane, so they are as they were.

`syncfs` waits for every user's buffers, and fails for every loss. For a while it left out the writes of a stranger who was at a limit, and a stranger's earlier losses. That was undone, because it confirmed
bytes that were not saved: those that a colleague or a service had written to the caller's own file, the caller's own if `sudo -u` ran the `sync`, and those of any command on a mount that cannot see its callers.
No rule can do better. The call names no file, so nothing shows whose bytes its caller relies on, and an attacker can give a file any mode. It can only wait, fail or say what is not so.
On a local file system it waits for every user's writes too.

## What is left of renames

By reading, a rename can still wait under the mount's lock for a stuck write in three cases. No answer is wrong.

- The write begins between the rename's lookup and its lock, or gets stuck only in a later piece.
- The mount cannot trace the renamer, and that user is at no limit. Giving every untraced lookup a fresh lane would part the opens of a file, whose shared mappings need one inode.
- An `unlink` or a `link` of the file waits for the write with its directory locked, and the rename needs that directory.

A fresh lane for every such call would close the first and the last. But every open file that is renamed would then show as `(deleted)` in `/proc/PID/fd`, which trades a wait for a wrong answer. It has not been built.

## Test

`the_rename_of_a_file_with_stuck_buffered_writes_holds_up_no_other_rename` and the test after it, `the_rename_of_a_file_whose_write_or_fsync_is_stuck_holds_up_no_other_rename`, and `a_user_at_a_limit_holds_up_no_other_users_rename`, in `crates/cli/tests/cluster`.
`losses::no_users_syncfs_passes_over_a_loss_in_a_file_that_another_has_written` and `known_bug_s21_…` in `crates/node/tests/service`.

## Cost

The rename of a file with buffered writes walks its paths twice, and so does any directory's while the mount has some.
One that has used up the kernel's retry waits under the locks ([S30](S30-moved-directory-gives-estale.md)).
A file that is renamed while a write to it takes over 250 ms is shown as `(deleted)` in `/proc/PID/fd`, like one that is slow to measure ([S8](S8-own-stuck-calls-block-the-node.md)).
