# NE4. Servers that nobody could reach kept their seats

Status: fixed

Found by independent testing of networks and clocks, by a model, at e16078b.

## How it showed

With two servers of a 4+2 group behind a firewall, writes failed for good, while health said degraded and no metric moved.

## Cause

A server was up for as long as its heartbeats arrived.

## Fix

A server that neither the leader nor four other servers can call counts as down, for health, maintenance, replacement and `server_down` alike ([reachability.md](../reachability.md)).

## Test

`servers_behind_a_firewall_are_replaced`, in `node/tests/service/networks.rs`.

## Cost

The leader makes one connection, with 10 kB each way, to each server every 5 s, and at most 32 a second.
