# CL5. A node with over 262 ranks got `ENOBUFS` from a short stall

Status: fixed

Found by independent testing of the clients, by a model, at e16078b.

## How it showed

Three of ten servers paused for 6 s, and 122 of a node's 384 writes of 8 MiB failed.

## Cause

A user could park 2 GiB of writes, which is 256 of that size.

## Fix

The limit is now on the number of parked writes, about 2,000 for each user, as it already was for small ones. The disk bounds their bytes, and its reserve for root is left alone. A lone user beyond the limit waits while the budget moves.

## Test

`as_root_the_writes_of_hundreds_of_ranks_outlast_a_stall`.

## Cost

One user's stalled writes can take 16 GiB of the mount's `$TMPDIR`.
