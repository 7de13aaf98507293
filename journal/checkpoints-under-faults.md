# Checkpoints under faults, on capped links

These are measurements of `7c692985`, one run each, on a shared machine of 32 cores. The misses have not been fixed.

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
