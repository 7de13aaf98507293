# C30. A lock file does not guard a command that runs as another user

Status: partly fixed. The rest cannot be

## How it showed

By reasoning from C13, and then in the simulator. Under `flock LOCKFILE sudo -u USER command` the node was suspended past its lease. On waking, the command overwrote what
the next holder had written.

## Cause

A lost lock stopped only the user who had opened the lock file.

## Fix

Root's locks guard every user's changes on that mount (`client/src/session/eviction.rs`), because root can run a command as anyone.

An ordinary user's lock must not guard everyone, or any user could stop the rest. It guards the callers who have that user among their *principals* (`fuse/src/caller/principals.rs`): the
uids of the caller's ancestors and of their sessions' leaders, its audit login uid, and the opener of any descriptor of a locked file that it or an ancestor has inherited. A user can leave these traces only
on that user's own descendants. A descriptor keeps the principals of the open, and gains every user who writes through it, which covers `sudo -u USER flock LOCKFILE command > file`. The preload library asks for
a capability at each call, and is refused by the same rule. A caller that the mount cannot trace counts as everyone's.

A command that has left its parent, its session and its login, and has closed the lock's descriptor, is no longer under the lock. Nothing tells it from a stranger's, any more than one that was sent to another node by `ssh`.
The same goes for work that the holder hands to another user's service. The mount gets the same requests from the same kind of process as when a stranger writes, so it must stop both or neither. If it stopped both, any user
who kept a lock could make a node that had once been cut off refuse everybody's changes for good. A control group is no trace either: where nothing gives each login its own, strangers share one.

## Test

`applications/lock_files.rs` in `crates/cli/tests/cluster/mounted` has one command for each trace, and a stranger who has the lock file open and is not stopped.
`lapses::a_lock_of_roots_guards_a_command_that_runs_as_any_user` in `crates/node/tests/service`, and the test after it. `known_bug_c30_…` follows those.

## Cost

- While a user holds an exclusive lock, the commands that it has started as others pay what C13 lists. Under root's lock every user of the mount does, and so under anyone's if the mount cannot see its callers.
  A daemon that an administrator starts by hand keeps that administrator's login uid, and so do its children.
- Each open for writing reads the `status` of the caller's ancestors in `/proc`. While another user holds an exclusive lock, so does each change of a name, and both look at up to 1,024 descriptors of each ancestor.
