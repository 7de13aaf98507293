# RE8. Strided reads of over 8 MiB killed the mount

Status: fixed

Found by independent testing of the data path, by a model, at e16078b.

## How it showed

A program copied Fortran records of 8 MiB + 8 bytes, one from every 11 MiB, beyond a file's first GiB. The mount aborted, for every user of the node.

## Cause

A strided run fetches a record as one block, which only its chunk cuts short, and those chunks have 16 MiB. The pool handed out a spare buffer of 8 MiB without looking at its length.

## Fix

The pool passes over a spare that is too short, so no block length is special, whether it comes from `pread`, a copy or a band. The other constants of 4 and 8 MiB in the client are budgets and batch sizes, and none sizes a buffer for a chunk.

Read-ahead is also *expendable* now (`host/expendable.rs`): a panic while it plans or fetches drops the file's blocks, and the read goes to the servers.

## Test

`a_block_as_long_as_a_chunk_passes_over_a_shorter_spare`. Three versions of a test on a mount passed without the fix too, so none was kept.

## Cost

None.
