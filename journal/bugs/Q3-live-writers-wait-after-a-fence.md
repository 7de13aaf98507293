# Q3. Live writers wait for the metadata service just after a fence

Status: fixed

## How it showed

By reading.

## Cause

A writer takes a new fencing token only once a renewal has shown that its lease outlasted it ([requeued-jobs.md](../requeued-jobs.md)). Renewals are 4 s apart.
If the service goes down in between, a live writer cannot tell that it is not the one which was fenced.

## Fix

Before the token goes to any storage server, the leader answers the renewals of the file's live writers early. Each client renews again at once, and says which position it has heard of. That takes one round trip, where waiting for the next renewals would have taken up to 4 s.

No rule of fencing has changed: the early answer is an ordinary renewal.

The leader at first waited half a second at most. It now waits until each writer has answered or lapsed, as [EX1](EX1-early-successor-is-overwritten.md) needs anyway.

## Test

`an_outage_just_after_a_fence_stops_no_live_writer` in `node/tests/service/requeues.rs`. The test after it cuts the writer off during the fence.

## Cost

A field in `RenewLease`. A fence costs each other live writer one more renewal, and waits for the lease of one that is silent.
