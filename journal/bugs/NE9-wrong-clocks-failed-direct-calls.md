# NE9. Wrong clocks gave `EIO` under `stripeline run`

Status: fixed

Found by independent testing of the network, by a model, at e16078b.

## How it showed

With two servers an hour ahead, or the compute node set back an hour during a job, direct writes failed at the deadline. Writes through the kernel passed.

## Cause

A capability expires by the mount's clock, and is judged by each server's. The client retried `Expired` until the deadline.

## Fix

The client treats `Expired` as `Denied`, so the call ends through the kernel.

## Test

`calls_go_on_through_the_kernel_when_the_nodes_clock_is_set_back`.

## Cost

While the clocks differ, each call may be tried directly first. A call also starts again if it has borrowed the capability of another descriptor that is then closed. Not measured.
