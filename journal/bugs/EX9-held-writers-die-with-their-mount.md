# EX9. Writers are killed when their mount dies

Status: fixed, but for [an instant at the start of a hold](#what-is-left)

## Who found it

Independent testing of the documented limits, by a model, at e16078b.

## How it shows

Two users write during a stall, and the mount dies. Both get `SIGKILL`, where a lone user gets `ECONNABORTED`. The same testing met [D90](D90-far-size-shows.md)'s `SIGXFSZ`.

## Cause

So that one user's stuck write holds up no other's, the mount answers it early and holds the writer with `ptrace` (`fuse/src/kernel/early_answers.rs`). The writer has been given a count for bytes that are not stored, so it must die with the mount.

## Fix

While the mount waits for a stopped writer's bytes, the writer's registers say `ECONNABORTED`, and it is not marked to die with the mount (`Stopped::spare`). The count is put back once the bytes are stored.
So it is for a writer that waits for another's claim.

A call that is still in the kernel has no result to change. So a long call is now held only for its last eight requests, none of which waits for the servers.

To delete early answers, as was proposed, would have made a node's ranks take turns before Linux 6.2 and under `ulimit -f`.

## What is left

A caller is still killed if the mount dies between seizing it and changing its registers: [WA2](WA2-writer-dies-as-it-is-seized.md). [WA1](WA1-appender-dies-with-its-mount.md) closed the other gaps.
`ptrace` cannot change the result of a call that has not returned, so the only other outcome would be a count for bytes that are not stored.

After `ECONNABORTED` the position has moved, but that descriptor takes no more reads or writes.

## Test

`as_root_a_held_write_fails_if_its_mount_is_killed` in `cli/tests/cluster/mounted/writers.rs`.

## Cost

Six more `ptrace` calls for each hold, and a look at the caller for each request of a long call that could be held. Not measured.
