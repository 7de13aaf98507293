# Q3. Live writers wait for the metadata service just after a fence

Status: partly fixed. It costs time, and no answer is wrong

## How it showed

By reading.

## Cause

A writer takes a new fencing token only once a renewal has shown that its lease outlasted it ([requeued-jobs.md](../requeued-jobs.md)). Renewals are 4 s apart.
If the service goes down in between, a live writer cannot tell that it is not the one which was fenced.

## Fix

Before the token goes to any storage server, the leader answers the renewals of the file's live writers early. Each client renews again at once, and says which position it has heard of. That takes one round trip, where waiting for the next renewals would have taken up to 4 s.

No rule of fencing has changed: the early answer is an ordinary renewal.

## What is left

The leader waits for half a second at most. A writer that is paused or cut off from the service for that long, but keeps its lease, must still reach the service before it writes again.

To wait until each writer has answered or lapsed would close that. But the nodes of a job seldom die at the same moment, so it would hold many requeues up for most of a lease. That was not built.

## Test

`an_outage_just_after_a_fence_stops_no_live_writer` in `node/tests/service/requeues.rs`. `known_bug_q3_…` has what is left. It now cuts the writer off in both directions, because a one-way cut can let the early answer through.

## Cost

A field in `RenewLease`. A fence costs each other live writer one more renewal, and takes half a second longer if one of them is silent.
