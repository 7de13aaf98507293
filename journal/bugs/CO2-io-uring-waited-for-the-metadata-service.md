# CO2. An `io_uring` write waited for the metadata service

Status: open, for the writes behind a call that changes the inode. It is fixed for `io_uring` and for seeks.

Found by independent testing of the core promises, by a model, at e16078b.

## How it showed

With no quorum of voters, a file's first `io_uring` write had no answer after six deadlines.

## Cause

The mount reaches a file's alias through its own root. The kernel asks for the root's mode on the way, and that request went to the leader.

## Fix

If the service has not answered such a walk within a second, the mount repeats what it last told the kernel. That covers every use of an alias.

A seek to the end holds the inode's lock, so the node's writes waited with it. After half a second it is now answered with a measured size, and the attributes that the kernel was last sent.

## What is left

`chmod`, `link`, `unlink`, an append and their like need the service, and the kernel holds the inode's lock until they are answered. Only an error would free it sooner.
The mount does not hear of the writes that wait, so it would have to fail every such call on an open file early, in any outage. That would turn a wait into an error, and was not built.

## An attempt that was undone

Before an `fchmod` of an open file, the mount asked the service for the inode. With no answer in a second, it held the caller with `ptrace`, refused the request, and restarted the call once the service had answered. The scene then passed.

It closes too little. The change must not have been sent, or a restart could apply it twice. So a call that is under way as the outage begins still holds the lock, and so does any that the mount cannot trace.
A hold is checked against the call's descriptor, which `chmod`, `link` and `unlink` lack. And to cover appends, each would need that extra question to the service.

## Test

`as_root_a_files_first_write_through_io_uring_needs_no_metadata_service` and `as_root_a_seek_to_the_end_needs_no_metadata_service`. For what is left, `known_bug_co2_…` plays [`co2.py`](../../testing/scenes/tests/co2.py).

## Cost

A second for each such walk during an outage.

**Second reading, by a model.** Agreed. A change that has been sent can neither be answered nor started again, so the attempt could not close it.
