# A broken route is relayed, not judged

**The problem.** Two of 20 servers at 8+2 lost their route to the mounts, and still sent heartbeats. The checkpoint waited for as long as the cut lasted, and `status` said nothing.

| Option | Why not, or why |
|---|---|
| Clients report silent members, and the leader replaces those | One node with a bad link must not evict a server, so it would take a vote. Then one rank that is cut off still stops the whole job. It also moves terabytes for a firewall rule. |
| A member forwards each request | Every kind of request needs a wrapper, the relay must be trusted with guests' rights, and leases on bytes would have a third party. |
| **A tunnel of bytes through any storage server** | Chosen. The handshake is end to end, so it is only a longer wire, and no protocol changes. It serves guests, the metadata service and the servers' own traffic alike. |

The relay reports its tunnels in its heartbeats, which is how `status` names the pair. Health stays ok: one compute node's cable should not stop a rolling restart, and no user should be able to change it.

**Measured**, with that cut on real processes, once: a checkpoint of 1.4 s took 6.2 s, and its longest call 5.4 s. In the simulator both the write and the finding come within 9 s.

**What went wrong.**

- The direct route first got 1 s to connect once a tunnel stood. On full 16 Mbit/s links, where a handshake takes that long, 4 links took a relay for nothing. It now gets 2 s, and three times what the tunnel took.
- Every link to a dead server asked three relays every 2 s. That now backs off to one round in 14 s.
- When 256 servers connected at once, every dial took over a second, and each began a search of seven handshakes. On eight busy cores, a `format` had not ended after 130 s. A process now begins 12 searches at once, and then one a second,
  and it took 18 s (one run each). So a node that is cut off from dozens of servers at once needs longer than 15 s.
- A link to the leader is made before any server is known, and kept that empty list. Its test passed all the same, by the 10 s time-out.

The limit on searches has since become part of [one budget for all dials](storms.md).

**What is left.** Each link finds out by itself, so a new process waits 3 s for its first call to such a server. A node that has never reached the leader knows no relay. A route that loses only large packets is
noticed only if the server owes that connection no reply, because its signs of life still arrive. It is tried again once a minute, at the cost of two stalls.
