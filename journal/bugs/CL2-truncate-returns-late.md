# CL2. A truncate cut off bytes that were written after it

Status: fixed

Found by independent testing of the clients, by a model, at e16078b.

## How it showed

One node shortened a file that it had mapped. Another saw that, wrote and synced, before the first call had left the kernel. The mapping then wrote zeros over those bytes (26 files of 317), lost a store, or got `SIGBUS`.

## Cause

The kernel sets its size and discards pages only when the caller next runs. The mount let faults and raises go on as soon as it had the reply.

## Fix

An `ftruncate` and an `O_TRUNC` open each count as [a sweep](../sweeps.md) until they are known to have returned. No page is given a byte beyond it meanwhile, and the size is raised again afterwards.

## Test

`cli/tests/cluster/mounted/mapped_stores.rs`: `a_truncate_that_returns_late_…`.

## Cost

Not measured. The other node's write waits for the truncate to return, for up to 1.7 s.
