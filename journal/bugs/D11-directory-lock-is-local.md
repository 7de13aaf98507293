# D11. `flock` on a directory holds on one node only

Status: fixed

## How it showed

Two nodes were both granted an exclusive `flock` on one directory.

## Cause

`fuse_dir_operations` (`fs/fuse/dir.c`) has no `flock` method, so `flock` (`fs/locks.c`) takes a local lock and sends nothing.

## Fix

It was first closed as unfixable: the mount sees only the open, and a lock of its own on every open directory would make every `flock` wait for ever. The way out is to lift that lock on one node at a time. See [directory-locks.md](../directory-locks.md).

## Test

`cli/tests/cluster/mounted/directory_locks.rs`, and `as_root_flock_on_a_directory_of_a_users_own_mount_…`.

## Cost

Each `opendir` waits for a thread of the mount's to open and lock the directory, which sends no message. A try can fail without need, and shared locks of different nodes take turns.
