# CT10. `sync FILE` misses a lost buffer on a node that has the file open

Status: fixed

## Who found it

Independent testing of the clients and connectors, by a model, at e7a6d55.

## How it showed

One of two writers of a `--disjoint` file died. Root's `sync` on the other succeeded. 6 of 6 runs.

## Cause

Reopening a file fetched no doubt.

## Fix

Once a client stops being write-only beside other buffers, its next read-only `fsync` asks the service. That costs one request. The tester's scene judged only the bytes, so it now also looks at what `fsync` returned.

## Test

None any more. Its scene went with [`--disjoint`](../permits.md#what-claims-have-replaced), and so did this fix.
