# Checkpoints under faults, on capped links

These are measurements of `7c692985`, one run each, on a shared machine of 32 cores. The misses remain, and are [traced below](#what-the-misses-wait-for).

## 64 servers

128 ranks on 32 mounts wrote unaligned slabs of 6 MiB to 64 servers in 32 racks, over links of 24 Mbit/s, with a grace of 20 s. Each fault began in the first of five checkpoints, and 96 ranks read that one back.
No call failed, and no byte was wrong. The aim is under 1.5 times the healthy time, with no call over 5 s.

| fault | checkpoints, s | worst over healthy | longest call, s | load average |
|---|---|--:|--:|--:|
| none | 6.0, 5.9, 5.8 | | 4.3 | 127 |
| the leader killed as ranks open | 7.9, 6.1, 5.9, 5.8, 6.0 | 1.3 | 4.2 | 141 |
| a server killed, and then rebuilt | 5.9, 5.8, 5.9, 6.7, 6.9 | 1.2 | 4.3 | 100 |
| a server frozen, and then rebuilt | 6.1, 6.4, 6.2, 10.9, 11.4 | **1.9** | **7.6** | 63 |
| a link ten times slower | 6.1, 6.9, 7.6, 10.3, 8.3 | **1.7** | **6.8** | 48 |
| a rack down for 10 s | 6.1, 6.2, 7.3, 7.6, 7.0 | 1.3 | **6.1** | 36 |
| 16 servers restarted 2 s apart | 8.1, 14.0, 15.7, 9.4, 8.5 | **2.7** | **8.9** | 44 |

The frozen server cost little until about when it was replaced. Why that differs from a killed one was not traced. Healthy calls already take over 4 s here, so the limit of 5 s leaves little room.

## 20 servers at 8+2

16 ranks on four mounts, over links of 48 Mbit/s. The aim here is under 1.3 times, with no call of 3 s. Ten of fifteen faults met it. A write needs k + 1 members, and each miss takes at least m of a group away at once.
The last column was found by reading.

| fault | worst over healthy | longest call, s | what a write waits for |
|---|--:|--:|---|
| two servers down for 5 s | 1.54 | 8.0 | The outage, and the 2.2 s in which a new process outlasts its earlier [leases](byte-leases.md) |
| all down for 2 s | 1.42 | 5.2 | The same |
| all restarted 2 s apart | 1.79 | 3.1 | Those 2.2 s, which make two restarts overlap |
| two servers lost | 1.98 | 12.8 | The short grace of 10 s, and the same 2.2 s |
| a mount cut off from two | 1.14 | 3.9 | Four ticks of silence before it looks for a relay |

A server that stops cleanly could note that it has no lease out, and skip the wait. But an old disk would bring that note back, so it would have to be kept where no restore reaches it. That was not built.

## A return just after the grace

32 servers at 16+4 held 60 MiB each. For each byte of the returning server, the disks took 1.43 and 3.3 were sent, against 2.57 and 17.5 for a loss. It registered 2.5 s after it was replaced, and had all 29 seats back 3 s later.
Those writes have since been [traced](reboots.md#where-the-bytes-of-a-return-go).

## After the changes to healing

These are of `5d9c929e`, optimised but with assertions on, one run each, at a load average of up to 470.

On the 20 servers above, 16 of 23 faults met the aim, and no byte was wrong. Those 16 include every fault of a single server: the worst checkpoint took 1.26 times the healthy one, and the longest call 2.4 s.
Growth was not run. Each miss takes m members of a group away at once. The build before the changes ran five of the seven, and missed those too.

| fault | worst over healthy | longest call, s |
|---|--:|--:|
| two servers down for 5 s | 1.58 | 8.2 |
| all down for 2 s | 1.49 | 6.4 |
| all restarted 2 s apart | 1.82 | 4.0 |
| two disks stall for 5 s in every 7 | 2.26 | 5.5 |
| two servers lost | 2.06 | 13.1 |
| a mount cut off from two | 1.08 | 5.9 |
| two cut off from all mounts | 1.51 | 6.2 |

On each build, one server once dropped a mount's connection because a frame failed its authentication. No call failed. The cause was not traced.

| other trial | result |
|---|---|
| Two servers lose their route to the mounts | The checkpoint took 6.3 s in place of 2.0, through relays, and `status` reported the broken route. |
| Six checkpoints rotate on disks that are 84% full, and a server is lost | None failed, and the longest call took 0.6 s. |
| Eight of 40 disks are eight times as large | 1.02 times the links' ideal. `statfs` promised 26,738 MiB, and 26,950 fit. |
| One server of 12 is stopped for 90 s, in maintenance; then all in turn | Under 5 MiB were rebuilt. |
| The same server, with no notice | Its 25 MiB were rebuilt once, because the grace is 60 s. |

## What the misses wait for

The three misses at 64 servers come again with 64 ranks on 8 mounts, and 32 servers at 16+4 on the same links. The load average was 200 to 900, so trust the bytes more than the times.
A healthy checkpoint takes 5.8 s, in which the mounts send 500 MiB and the servers 7. These are the worst checkpoints at `156cb2c7`, of one run each:

| fault | seconds | servers sent, MiB | mounts sent, MiB |
|---|--:|--:|--:|
| 16 servers restarted 2 s apart | 20.7 | 623 | 748 |
| a link ten times slower | 15.0 | 390 | 501 |
| a server frozen, and then rebuilt | 11.3 | 331 | 503 |

So the faulty server is not what calls wait for: repairs fill everybody's links. The longest call is often an `open`, presumably because voters share those links. The leader never changed.

**Each restart begins an epoch, and the writes under way start over.** That is the mounts' excess. Once, on a starved machine, they sent 960 MiB and one call took 27 s. To let a write go on across an epoch would change the protocol, and was not tried.

**The settler fills in what those writes leave,** as rescues, which take no rests. It did so once for each member that brought it the record: 18 decodes for 3 fragments in a scene at 5+4. Requests now share a fill.

**Slow links passed for fast.** A transfer was timed by the bytes that it asked for. Decodes of 1 MiB ended in 16 ms, so those bytes had not arrived, and all 32 servers came to heal without rests. Only bytes that arrive count now.
This rule has no test of its own.

Both fixes together, beside the same build without them, in three pairs of simultaneous runs with restarts. They were not timed apart.

| | without | with |
|---|--:|--:|
| Worst checkpoint, s | 47.2, 23.4, 21.3 | 36.7, 17.9, 19.6 |
| All five, s | 97, 67, 57 | 93, 55, 56 |
| Longest call, s | 27.2, 12.4, 9.3 | 24.2, 7.7, 8.5 |
| Servers sent in all five, MiB | 1,187, 1,469, 1,011 | 1,149, 987, 892 |

That is a small gain, and far from the aim. With the fixes, one run each of the slow link and the frozen server had the servers send at most 96 and 111 MiB, and yet took 10.8 and 12.2 s, against 6.6 when healthy.
That build also had assertions on, and other changes to pacing. What else those two wait for was not found.

**Not kept: [thresholds scaled to a slow link](scaled-pacing.patch).** Cutting the pacer's thresholds and floors to an eighth or less gave a worst checkpoint of 13.1 s against 16.6, with 120 MiB from the servers against 406.
But that would slow every rebuild beside a trickle. Doing so only on a link that has proved slow gave 15.8 s, before the fix for links that pass for fast. It is worth another try.

## Messages that take up to 1 s

In the simulator, one client created and removed a file for 200 s, while each message was delayed by a random time up to the limit. One seed:

| limit | calls that ended | tenures that ended |
|---|--:|--:|
| 0.3 s | 242 | 0 |
| 0.6 s | 94 | 0 |
| 1 s | 0 | 8 |

The guess was that elections never end. But seven were won, and one tenure lasted 47 s with no call ended, so a back-off would not help. By reading, openraft takes a command only while a majority has answered something sent in the last 1.2 s,
and it has one heartbeat in flight to each voter. That time is its longest election time-out, so to raise it slows every failover by as much. To answer a heartbeat with an earlier one's reply would make reads unsafe. Nothing was changed.
