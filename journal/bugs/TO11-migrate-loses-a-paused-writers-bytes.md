# TO11. `migrate` loses the synced writes of a node that was paused

Status: fixed

Found by independent testing of the operator's tools, by a model, at e16078b.

## How it showed

A mount with a file open for writing was paused past its lease, and `migrate` swapped the file. The mount woke, and its `write`, `fsync` and `close` succeeded. The file lacked those bytes.

## Cause

The swap erases the original inode, and with it the token that had fenced the writer. `resume` found no token, and so did not list the writer as fenced. Its new lease then let it use the servers' token, until the tombstone arrived.

## Fix

`resume` lists as fenced every writer whose inode does not exist, and its descriptors give `ESTALE`. Only the reply changes, not the tables, so it needs no new command.

## Test

`a_writer_that_slept_through_the_swap_fails`, in `node/tests/service/migrations.rs`.

## Cost

One more request for each fenced writer, after a lapse. Not measured.
