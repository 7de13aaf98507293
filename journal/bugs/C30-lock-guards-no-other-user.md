# C30. A lock file does not guard a command that runs as another user

Status: partly fixed

## How it showed

By reasoning from C13, and then in the simulator. Under `flock LOCKFILE sudo -u USER command` the node was suspended past its lease. On waking, the command overwrote what
the next holder had written.

## Cause

A lost lock stopped only the user who had opened the lock file.

## Fix

Root's locks guard every user's changes on that mount (`client/src/session/eviction.rs`), because root can run a command as anyone.

An ordinary user's lock still guards only that user. If it guarded everyone, any user could take away the others' way around the kernel by holding one lock, and after a lapse stop all
their writes for as long as that user liked. Following the holder's descendants would be exact, but they can leave their parent, so it would need a cgroup for each lock.

## Test

`lapses::a_lock_of_roots_guards_a_command_that_runs_as_any_user` in `crates/node/tests/service`, and `known_bug_c30_a_users_lock_guards_a_command_that_runs_as_somebody_else` beside it.

## Cost

While root holds an exclusive lock on a mount, every user there pays what C13 lists. After a lapse nobody can change anything there until root's holder has ended.
