# CR2. Two old disks can undo a write that only another node synced

Status: fixed

## Who found it

Independent testing of the data path, by a model, at e7a6d55.

## How it showed

A node wrote and closed a file while a server was down, and another called `fsync`. Two disks then went back in time, and the file gave its old bytes. 3 of 3 runs.

## Cause

Only the writer's mount knows that the write is exposed (`client/src/data/exposure.rs`), and only its own `fsync` reports that.

## Fix

Closing a writable descriptor leaves the same evidence as `fsync`. So another node's `fsync` covers whatever was closed before it.
It still cannot cover a write whose descriptor is open on another node: see [what is left of EX3](../synced-evidence.md#what-is-left).

At first that made every direct write synchronous, because the library closes its copy of the descriptor after each call. The mount now tells those closes apart (`fuse/src/kernel/deputies.rs`).

## Cost

Such a `close` takes what `fsync` does: after writes in one round, one more round and a disk sync; beside a down or slow member, a commit of the service. It was not timed.

## Test

[`cr2.py`](../../testing/scenes/tests/cr2.py), and `every_way_to_sync_…` in `cli/tests/cluster/mounted/applications/preload.rs`.
The scene shows the bug at 0a51b52, and the other test fails with the fix undone.
