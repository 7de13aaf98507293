# S21. One user's stuck buffer held up the node's renames and `syncfs`

Status: partly fixed. Most renames are; `syncfs` cannot be

## How it showed

One user was at her limit of unfinished records, and moved a file with buffered writes to another directory. Another user's rename between two directories of their own took 11 s, until her records were settled.
From reading: `syncfs` waits for her buffers too, and fails for everyone while she keeps a file that has lost writes. Any user can choose buffered writes. No answer is wrong.

## Cause

A rename waits for its file's buffer, so that it never publishes a file that lacks writes. Through a rename between directories the kernel holds one lock for the whole mount, and the mount first hears
of the file under that lock. The search of a directory's tree in [S20](S20-directory-rename-waits-for-others.md) is made under it too. `syncfs` promises all of the mount's writes, whoever made them.

## Fix

A rename or a link that has anything to wait for is answered with `ESTALE`. The kernel drops its locks and makes the call again, and the mount waits in the first request of that attempt, which holds no lock (`fuse/src/kernel/dentry/rename_flush.rs`).
A caller that the mount cannot recognize waits under the lock, and fails after 2 s if other users are active.

A stuck write that is not buffered holds its inode's lock, for which a rename waits under the mount's. So the rename of a user who is at a limit first waits for that user's writes, during its walk. (It used to be given a fresh lane.) The lookups of a call that the mount cannot trace count as a rename's while several users are active.

`syncfs` waits for every user's buffers, and fails for every loss. For a while it left out the writes of a stranger who was at a limit, and a stranger's earlier losses. That was undone, because it confirmed
bytes that were not saved: those that a colleague or a service had written to the caller's own file, the caller's own if `sudo -u` ran the `sync`, and those of any command on a mount that cannot see its callers.
No rule can do better. The call names no file, so nothing shows whose bytes its caller relies on, and an attacker can give a file any mode. It can only wait, fail or say what is not so.
On a local file system it waits for every user's writes too.

## What is left of renames

It waits so only if the renamer has already been refused. Otherwise the rename waits for the inode's lock under the mount's. That happens if a write meets its user's limit just
after the lookup, if another user renames the file, or if the write waits for servers that are down. The last was staged at `32bb042`: with two of six servers stopped, one user wrote and then moved the file,
and another user's rename took the 20 s until they were resumed. No answer was wrong.

### An attempt that was undone

The mount kept track of the writes, changes of attributes and `fsync`s under way on each inode. A traced rename's lookup waited 250 ms for those, and then gave a fresh lane, whose lock is free.
That ended the wait. But a name that leads to a new inode makes the kernel drop the old entry, as if it had been deleted. These were staged on real mounts, with two of six servers stopped for up to 1.5 s:

| Scene | Before | With the attempt |
|---|---|---|
| A file is renamed within its directory during a write | `(deleted)` in `/proc/PID/fd` in two tries of three ([S8](S8-own-stuck-calls-block-the-node.md)) | in all three |
| That file has another mounted over it | `EBUSY` | The rename succeeds, and that mount is detached |
| In the next 5 s, the same user renames within a directory while its `chmod` is under way | Nothing changes | The directory is `(deleted)`, and a file system that was mounted beneath it is detached |

Five renames beside writes of 32 MiB on a healthy cluster met none of this.
The last row could be mended by leaving directories out. The others cannot: a longer wait, or a fresh lane only while several users are active, would make them rarer and still trade a wait for a wrong answer.
Nor did it close the bug, since a write can begin between the lookup and the lock.

Instead the mount could fail a stuck write once a rename has looked its inode up and has not arrived. That would turn a wait into a failed checkpoint, and has not been built.

To answer a lone user's slow write early ends the wait for a plain write that the mount can trace. That was [built, and taken out](D17-unkillable-waits.md#both-were-then-built-and-taken-out) for its cost.

## Test

`the_rename_of_a_file_with_stuck_buffered_writes_holds_up_no_other_rename` and the test after it, and `a_user_at_a_limit_holds_up_no_other_users_rename`, in `crates/cli/tests/cluster`.
`losses::no_users_syncfs_passes_over_a_loss_in_a_file_that_another_has_written` and `known_bug_s21_…` in `crates/node/tests/service`.
In `cluster/mounted/stalls.rs`, another `known_bug_s21_…` shows the rename that is held up, and the test after it failed three runs of five with the attempt that was undone.

## Cost

The rename of a file with buffered writes walks its paths twice, and so does any directory's while the mount has some.
One that has used up the kernel's retry waits under the locks ([S30](S30-moved-directory-gives-estale.md)).

**Second reading, by a model.** Agreed. `syncfs` names no file, and the attempts at renames traded a wait for a wrong answer or for D17's costs.
