# S21. One user's stuck buffer held up the node's renames and `syncfs`

Status: fixed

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

`syncfs` still waits for other users' buffers, but leaves one as soon as the servers hold its writer back at a limit, and reports a stranger's loss only if it happens during the call.
Root's `syncfs` makes neither exception, and nobody's does for the writes of root or of the caller. No answer can both vouch for a stuck user's bytes and not wait for them.

## Test

`the_rename_of_a_file_with_stuck_buffered_writes_holds_up_no_other_rename` and the test after it, and `a_user_at_a_limit_holds_up_no_other_users_rename_or_syncfs`, in `crates/cli/tests/cluster`.
`losses::an_old_loss_fails_the_syncfs_of_its_writer_and_of_root_and_a_new_one_everybodys` in `crates/node/tests/service`.

## Cost

The rename of a file with buffered writes walks its paths twice, and so does any directory's while the mount has some. A call that has used up the kernel's one retry on a directory that vanished meanwhile can then fail with `ESTALE`.
A user's `syncfs` no longer vouches for the writes of another who is at a limit.
