# CO2. An `io_uring` write waited for the metadata service

Status: open, for a seek to the end and the writes behind it. It is fixed for `io_uring`.

Found by independent testing of the core promises, by a model, at e16078b.

## How it showed

With no quorum of voters, a file's first `io_uring` write had no answer after six deadlines.

## Cause

The mount reaches a file's alias through its own root. The kernel asks for the root's mode on the way, and that request went to the leader.

## Fix

If the service has not answered such a walk within a second, the mount repeats what it last told the kernel. That covers every use of an alias.

A seek to the end still needs the service, as `fstat` and `chmod` do, because the kernel takes a mode and an owner from its reply. The seek and `chmod` hold the inode's lock meanwhile, so the node's writes to that file wait for them. That part is not fixed.
Its finder proposed to answer the seek with a measured size, and the last known mode and owner.

## Test

`as_root_a_files_first_write_through_io_uring_needs_no_metadata_service`. For what is left, `known_bug_co2_…` plays [`co2.py`](../../testing/scenes/tests/co2.py).

## Cost

A second for each such walk during an outage.
