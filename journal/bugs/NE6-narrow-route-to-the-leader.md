# NE6. A route to the leader that lost large packets was never relayed

Status: fixed

Found by independent testing of networks and clocks, by a model, at e16078b.

## How it showed

Listing 100 names gave `EIO` on one mount.

## Cause

A link takes a relay at its second stall. The first failed the call, and the search for the leader then made a new link.

## Fix

The search uses the last leader's link again.

## Test

`a_route_to_the_leader_that_loses_large_packets_is_relayed`, in `node/tests/service/networks.rs`.

## Cost

None.
