# Who counts as reachable, and whose clock runs

## The problem

Every test of life in the service used small messages on connections that the tested node had opened itself. So a node behind a firewall, or with a wrong MTU, passed them all and served nobody
([NE1](bugs/NE1-firewalled-leader-lapses-every-mount.md), [NE4](bugs/NE4-firewalled-servers-keep-their-seats.md)). And each clock that ends a lease or a grace lived in one leader's memory ([EX13](bugs/EX13-elections-restart-leases.md)).

## The rules

1. A node is reachable if others can open a connection to it and have 10 kB echoed. One prober's word is never enough: the leader needs most voters against it, and a server needs the leader and every sound judge of four.
2. Silence counts only while half of the servers' heartbeats arrive.
3. Silence that has counted is committed.

## Options

None of the rejected ones was built, so there are no numbers for them.

| option | why not |
|---|---|
| Step down whenever no round is backed | With most servers really down, the lead would go round for ever, and a forced removal needs one leader for 9 s. |
| Pad the heartbeats | One narrow route to the leader would stall a sound server's heartbeats each time its link tried the direct way again. |
| Believe clients that cannot write | One client's bad link would evict sound servers. |
| Double the wait before each hand-back | It shortens no clock, and the probe already keeps the lead from a node that cannot serve. |
| Commit each lease's time of last contact | Leaders' clocks differ, and every renewal would be a commit. |

## What is not modelled

`testing/model` has no time, and lets a lease lapse at any step after its client has ceased to rely on it. Rule 3 must keep that true, which rests on the order of two commits by one leader, and has a test on simulated machines instead.
