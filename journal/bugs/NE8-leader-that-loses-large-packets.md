# NE8. A metadata node whose port lost large packets kept the lead

Status: fixed

Found by independent testing of networks and clocks, by a model, at e16078b.

## How it showed

With a wrong MTU on that port, listings gave `EIO`, and sound servers were rebuilt.

## Cause

Raft's messages are small, so the tenure went on.

## Fix

The voters' probes of the leader fill a jumbo frame each way ([reachability.md](../reachability.md)).

## Test

`a_leader_whose_port_loses_large_packets_gives_way`, in `node/tests/service/networks.rs`.

## Cost

That of [NE1](NE1-firewalled-leader-lapses-every-mount.md).
