# D71. A repeated call can go by a directory's old attributes

Status: open

## How it showed

SEMANTICS.md admitted it, and it was then staged. A thread calls `fstatat(fd, "d")`, and another node takes away its right to search `d`. A second thread points `fd` at `d`, the first repeats its call, and the second points `fd` back
before the mount has looked. The call searches `d`, and succeeds where it should give `EACCES`.

## Cause

The mount fetches all the steps of a call's path at once, and must tell when the next call begins (`fuse/src/routes.rs`). It goes by the arguments, the path and the starting directory, as `/proc` shows them when the request is served.
Here all three match the first call's, so the second call's first request is taken for a later step of the first. Nothing that was fetched is used after a second, which bounds the error.

## Fix

None has been built, and two are left to try. The mount could use each fetched directory's attributes only as often as one walk asks for them, which narrows the case but leaves a walk that ended early.
Or it could fetch attributes anew for every step of a relative path. That closes it, and costs a request to the metadata service for each directory on such a path.

## Test

`known_bug_d71_…` in `cli/tests/cluster/mounted/unasked.rs` pauses the mount to fix the order of the steps. They must all fit in that second, so it repeats an attempt that was too slow.

## Cost

None.
