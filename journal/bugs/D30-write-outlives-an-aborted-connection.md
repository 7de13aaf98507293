# D30. A write went on after its connection to the kernel was aborted

Status: fixed

## How it showed

`umount -f` failed a stalled write with `ECONNABORTED`. Another node wrote and fsynced the same bytes, which then read as the failed write's.
A buffer under `--disjoint` did the same.

## Cause

The kernel fails every call by itself, and the mount lives on while it drains its buffers. [L3](L3-dead-write-replaces-later-one.md) asked only whether the caller's process lived, and it did.

## Fix

Wherever the client looks at its caller, it also polls `/dev/fuse`, which reports the end before any caller is told of it (`fuse/src/caller/liveness.rs`). So do writes that were buffered beside other nodes.
An exclusive buffer is still drained in full, because the next open waits for it.

## Test

The first two of `cli/tests/cluster/mounted/endings.rs`. Both fail without the fix.

## Cost

One more system call at each such look. After `umount -f`, overwrites that `--disjoint` had buffered are lost, as if the node had died.
