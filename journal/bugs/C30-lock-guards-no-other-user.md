# C30. A lock file does not guard a command that runs as another user

Status: fixed

## How it showed

By reasoning from C13, and then in the simulator. Under `flock LOCKFILE sudo -u USER command` the node was suspended past its lease. On waking, the command overwrote what
the next holder had written.

## Cause

A lost lock stopped only the user who had opened the lock file.

## First fix

Root's locks guard every user's changes on that mount (`client/src/session/eviction.rs`), because root can run a command as anyone.

An ordinary user's lock must not guard everyone, or any user could stop the rest. It guards the callers who have that user among their *principals*: the
uids of the caller's ancestors and of their sessions' leaders, its audit login uid, and the opener of any descriptor of a locked file that it or an ancestor has inherited. A user can leave these traces only
on that user's own descendants. A descriptor keeps the principals of the open, and gains every user who writes through it, which covers `sudo -u USER flock LOCKFILE command > file`. The preload library asks for
a capability at each call, and is refused by the same rule. A caller that the mount cannot trace counts as everyone's.

A command that has left its parent, its session and its login, and has closed the lock's descriptor, is no longer under the lock. Nothing tells it from a stranger's, any more than one that was sent to another node by `ssh`.
The same goes for work that the holder hands to another user's service. The mount gets the same requests from the same kind of process as when a stranger writes, so it must stop both or neither. If it stopped both, any user
who kept a lock could make a node that had once been cut off refuse everybody's changes for good. A control group is no trace either: where nothing gives each login its own, strangers share one.

## Fix

Stop both, and bound the harm to the stranger instead. Any exclusive lock now guards every change on its mount, and the tracing of principals is gone. If a lost lock has stopped another user and is still open after a minute,
the mount kills the holder's processes that have that descriptor (`fuse/src/caller/lock_holders.rs`). From then on the lock stops only its own user, so hiding a copy of the descriptor gains nothing.

Three narrower choices:

- A holder is killed only if it has stopped somebody else. On a node with one user, a program that ignores its lost lock gets `EIO` as before.
- Only processes with the holder's real uid are killed. A descriptor can be sent to root's daemon over a socket.
- If the mount cannot see or kill the holder, it goes on refusing, and says so in its log.

What is left cannot be told from unrelated work by any file system: work that outlives the holder, which is outside the lock on ext4 too, and work that is handed to another node.

## Test

`a_users_lock_guards_a_command_that_runs_as_any_other` was the expected failure, and the test after it covers the kill, in `crates/node/tests/service/lapses.rs`. `applications/lock_files.rs` has real processes.

## Cost

While any user holds an exclusive lock, every user of that mount pays what C13 lists. An open for writing no longer reads its caller's ancestors in `/proc`.
