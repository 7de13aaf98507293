# DI4. Stalled direct calls used up the library's descriptors

Status: fixed

Found by independent testing of the fix of CN3, by a model.

## How it showed

With 128 threads under `ulimit -n 128`, an outage of 4 s made 41 writes wait out the deadline and give `EIO`.

## Cause

Each call holds a copy of its descriptor in the annex's table. Stalled calls filled that, so no socket could be opened.

## Fix

A call goes through the kernel if its deputy might take a descriptor that the connections need.

## Test

`stalled_calls_leave_descriptors_for_new_connections`.

## Cost

Under a limit of 1,024, about 300 calls can be direct at once.
