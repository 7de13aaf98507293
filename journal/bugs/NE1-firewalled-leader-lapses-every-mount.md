# NE1. A firewall on the leader ended every mount's locks

Status: fixed

Found by independent testing of networks and clocks, by a model, at e16078b.

## How it showed

The leader took no connections for 40 s, while its own worked. Nobody was elected. Every lease lapsed, so locks were lost, and open, unlinked files were deleted.

## Cause

A tenure needs only replies to the leader's own Raft calls, and leases aged on the same proof.

## Fix

A tick counts against a lease only while half of the storage servers' heartbeats arrive. A leader that most voters cannot call hands the lead over, and the same test keeps it from being handed back ([reachability.md](../reachability.md)).

## Test

`a_leader_behind_a_firewall_gives_way_…`, `no_lease_runs_down_while_the_leader_hears_only_a_few_servers`, in `node/tests/service/networks.rs`.

## Cost

Each voter probes the leader with 10 kB every 10 s. A dead mount keeps its locks while most servers are silent, when names wait anyway.
