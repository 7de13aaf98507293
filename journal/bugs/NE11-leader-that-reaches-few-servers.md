# NE11. A leader that reached only a few servers stopped all names

Status: fixed

Found by independent testing of networks and clocks, by a model, at e16078b.

## How it showed

The metadata node lost its routes to 18 of 24 servers, kept the lead, and served nothing.

## Cause

It needs half of the servers' heartbeats, and seven servers' answers to its polls. Neither had relays.

## Fix

That of [NE5](NE5-servers-never-relay-to-the-leader.md). The heartbeats, and now the polls too, go through the voters, which a leader reaches by definition.

## Test

`servers_with_no_route_to_the_leader_stay_up_and_can_restart_even_if_they_are_most`, in `node/tests/service/networks.rs`.

## Cost

None.
