# CL4. `libaio` reads and copies ended inside the file, beside `touch` or a truncate

Status: fixed

Found by independent testing of the clients, by a model, at e16078b.

## How it showed

On root's mount, with no mapping, a read of a record whose write had returned gave 0 bytes: 191 of 1,927 beside `futimens`.

## Cause

Between the gate's look and its own check, the kernel took an older size from the reply to a change of attributes, or an `O_TRUNC` open's 0.

## Fix

A file with such reads is guarded as [a mapped one](../sweeps.md) is. The gate goes by the least size that no unfinished call can take back, and otherwise waits for those calls and measures again.
A size that a thread was told beside such a call does not count when the gate judges whether its copy was cut off.

## Test

`cli/tests/cluster/mounted/gate.rs`: `as_root_a_touch_ends_no_asynchronous_read_or_copy_inside_the_file`.

## Cost

Not measured. Such a read can wait for the inode's lock after a change of attributes.
