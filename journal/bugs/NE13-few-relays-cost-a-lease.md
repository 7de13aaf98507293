# NE13. A mount with few relays lost its locks

Status: fixed

Found by independent testing of networks and clocks, by a model, at e16078b.

## How it showed

A mount could reach neither the leader nor ten racks of twelve. Its lease often ended before it had found a relay.

## Cause

Each attempt tried three servers at random.

## Fix

The search asks every known server once no voter answers directly, and links relay through those that did. A first version also counted voters that had answered through a relay. They are useless as relays, and every client of the test lost its lease.

## Test

`clients_that_reach_neither_the_leader_nor_most_servers_keep_their_leases`, in `node/tests/service/networks.rs`.

## Cost

None.
