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

`syncfs` waits for every user's buffers, and fails for every loss. For a while it left out the writes of a stranger who was at a limit, and a stranger's earlier losses. That was undone, because it confirmed
bytes that were not saved: those that a colleague or a service had written to the caller's own file, the caller's own if `sudo -u` ran the `sync`, and those of any command on a mount that cannot see its callers.
No rule can do better. The call names no file, so nothing shows whose bytes its caller relies on, and an attacker can give a file any mode. It can only wait, fail or say what is not so.
On a local file system it waits for every user's writes too.

## What is left of renames

The fresh lane is given only if the renamer has already been refused. Otherwise the rename gets the inode that is being written, and waits for its lock under the mount's. That happens if a write meets its user's limit just
after the lookup, if another user renames the file, or if the write waits for servers that are down. The last was staged at `32bb042`: with two of six servers stopped, one user wrote and then moved the file,
and another user's rename took the 20 s until they were resumed. No answer was wrong.

Neither of these has been built:

- A fresh lane for every rename would close it. But every open file that is renamed would then show as `(deleted)` in `/proc/PID/fd`, which trades a wait for a wrong answer. Giving one only while a write is under way
  would help against accidents. An attacker could begin the write between the lookup and the lock.
- The mount could fail a write or an `fsync` whose user is at a limit, once a rename has looked that inode up and has not arrived. It must stop the write as its deadline does, and lose no buffer.

## Test

`the_rename_of_a_file_with_stuck_buffered_writes_holds_up_no_other_rename` and the test after it, and `a_user_at_a_limit_holds_up_no_other_users_rename`, in `crates/cli/tests/cluster`.
`losses::no_users_syncfs_passes_over_a_loss_in_a_file_that_another_has_written` and `known_bug_s21_…` in `crates/node/tests/service`.

## Cost

The rename of a file with buffered writes walks its paths twice, and so does any directory's while the mount has some.
One that has used up the kernel's retry waits under the locks ([S30](S30-moved-directory-gives-estale.md)).
