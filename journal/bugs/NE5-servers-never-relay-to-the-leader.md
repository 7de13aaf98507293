# NE5. Storage servers never relayed to the leader

Status: fixed

Found by independent testing of networks and clocks, by a model, at e16078b.

## How it showed

Servers that had lost only their route to the metadata node counted as down, and could not register after a restart.

## Cause

A server's link to the service took its relays from a list that was empty. The leader's check of a registration had no relays.

## Fix

A link to the service relays through the voters and the server's peers too (`client/meta_link/neighbours.rs`), and the check of a registration through any server that is up.

## Test

`servers_with_no_route_to_the_leader_stay_up_…`, in `node/tests/service/networks.rs`.

## Cost

A server that nobody can reach is refused after 5 s, where it was 3.
