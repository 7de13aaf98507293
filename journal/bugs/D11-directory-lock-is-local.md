# D11. `flock` on a directory holds on one node only

Status: open, no fix possible

## How it showed

Two nodes were both granted an exclusive `flock` on one directory.

## Cause

`fuse_dir_operations` (`fs/fuse/dir.c`) has no `flock` method, so `flock` (`fs/locks.c`) takes a local lock and sends nothing.

## Fix

None is possible in the mount, which can neither grant nor refuse the call. It sees only the open, and a directory must be opened to be listed.
It could hold a local lock on every open directory itself, but every `LOCK_NB` and every lock on one node would then fail or wait for that.
The preload library refuses the call with `ENOLCK`.

## Test

`cli/tests/cluster/mounted/unasked.rs`: `known_bug_d11_…`. `applications/unasked.rs` has the refusal.

## Cost

Under `stripeline run`, a program that locks a directory fails, even on a single node.
