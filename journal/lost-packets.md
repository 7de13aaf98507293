# A shorter retransmission timeout

## The problem

Losing 1% of packets cut one node's writes to between a fifth and two fifths. A connection carries one short fragment at a time, so no later packet reveals the loss of its last one.
The kernel then waits for at least 200 ms, and a write at 16+4 can spare only two members.

## Options

| Option | Verdict |
|---|---|
| **`TCP_RTO_MIN_US` of 5 ms on every connection** | Chosen. It needs Linux 6.15, and no privilege. The kernel rounds it up to 8 ms at 250 ticks a second, and refuses it at 100. |
| 20 ms, which every tick rate allows | As a route's `rto_min` on 24 servers, it wrote 170 and 185 MiB/s at 1% loss, where 5 ms wrote 184 and 205. |
| A route's `rto_min` | It works on older kernels, but changes all of a machine's traffic on that route. It is left to the administrator. |
| Send a late fragment again, to a spare seat | Not built. It would work on any kernel. |

## Measured

Three cores of a busy machine, with BBR, and the builds in turn. Rates are bound by CPU unless packets are lost.

| One node of 16 ranks, 64 servers, MiB/s | `651906b3` | now |
|---|--:|--:|
| Writes, clean | 196; 149 | 196; 142; 177; 173 |
| Writes, 1% lost | 66; 68 | 136; 134; 145; 135 |
| The means' ratio | 0.39 | **0.80** |
| Reads, clean | 257; 186 | 236; 255; 244; 223 |
| Reads, 1% lost | 187; 156 | 218; 184; 211; 240 |

The ratio falls where the clean rate is higher: on 24 servers, which wrote 320 MiB/s, a route's 5 ms gave 0.6.

With write-behind and spare seats, on 32 servers, 768 MiB took 3.8, 4.8 and 5.2 s clean, and 6.0, 5.3 and 6.0 s with 1% lost, in turn. That is 0.80 of the clean rate, which was again bound by CPU, and 0.63 in the worst pair.

A short timeout can fire for a packet that is only queued. So here 64 ranks fill 32 links of 32 Mbit/s, whose queues hold 50 ms:

| 640 MiB | `651906b3` | now |
|---|--:|--:|
| Checkpoint, s (the median rank) | 7.1 (7.0); 7.5 (7.1) | 7.7 (7.3); 8.1 (7.1) |
| of which opens, s | 0.6; 0.7 | 0.9; 1.0 |
| Its packets sent again | 9,826; 9,669 | 10,965; 12,027 |
| Restart, s | 6.2; 6.3 | 6.3; 6.1 |
| Its packets sent again | 822; 808 | 3,122; 3,156 |

The bytes on the links did not rise. The checkpoint's last rank was 8% later in both runs, half of that in its opens. That was not traced, and the new build also had [other changes](storms.md).

## What is left

A peer with an older kernel delays its acknowledgements for 40 ms, so a request that is not answered at once may be sent twice. That was not measured.
