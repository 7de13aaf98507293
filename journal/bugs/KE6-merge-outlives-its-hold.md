# KE6. A merged write-back undid another node's write

Status: fixed

Found by independent testing of the mount, by a model, at e16078b.

## How it showed

A node was cut off for 25 s during an `msync`, and reached the metadata service before the storage servers. Another node wrote a byte between its stores meanwhile. That byte was old again in 1 to 3 files of 12.

## Cause

A merge rewrites the bytes between its runs, under a hold that keeps other writers out. The lapse ended the hold, but not the write.

## Fix

A merge stops when its hold's lease lapses, and its runs are then written one by one. One that has no outcome is fenced before the client takes a new lease, or closes the hold.
Before that, the client's writer counts as lapsed, so another node's open fences it.

## Test

`node/tests/service/write_backs.rs`: `a_merge_that_outlives_its_lease_…`. The other test there shows that a write-back no longer makes a truncated file longer.

## Cost

A node whose lease lapses during a merge has no new lease until those groups can be fenced.
