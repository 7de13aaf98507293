# One fetch of a hot file for each node

## The problem

On links of 32 Mbit/s, 32 ranks on 32 mounts read one file of 4 MiB in 5.8 s. But 512 ranks on the same mounts took 67 s, and each mount fetched it 18 times.
Read-ahead already let ranks share a block. On a congested link that failed in four ways:

| Failure | Now |
|---|---|
| A read gave its timekeeper at most 500 ms, even while the bytes were still on their way. | It waits for the time for as long as it waits for the bytes. |
| When a block failed, each rank fetched the bytes for itself, which made the next block fail too. | They share one *joint read*. So do ranks that get no block, because too few servers are quick enough to keep the time. |
| The next block was fetched ahead, and its lease of 2 s ran out before the ranks got there. | Nothing is fetched ahead of a first call, or of ranks that have just waited for over 0.5 s. |
| The first rank read by itself, and only the second began a block. | A large read at the start of a file that the node has open several times begins a block. So does the read that follows a slow shared block. |

No rule of the leases changes. A read checks a block's lease once, as it begins, so ranks that wait together can use a block however late it comes.
A joint read needs no lease, because it starts after every read that joins it has begun.

## Options that were not built

| Option | Why not |
|---|---|
| Renew a block's lease with its session | A writer could then wait for a silent reader for longer, and the model would have to change. Ranks in step do not need it. |
| Keep the bytes, and check them against the records' headers at each read | It would also serve ranks that come minutes apart, at one round trip each. It is the next step. |
| No limit on a block's fetch | The limit of 5 s bounds what read-ahead adds to a call's deadline. Beyond it the ranks make one joint read. |

## Measured

64 servers and 32 mounts on those links, one run. The figures for `651906b3` are from five cores, and the new ones from three.

| | `651906b3` | now |
|---|--:|--:|
| 32 ranks read 4 MiB, s | 5.8 | 4.9 |
| 512 ranks, s | 67 | 6.2 |
| Their copies for each mount | 18 | 1.3 |

The four changes were not timed apart. That build made joint reads only after a failed block, and a simulated node with round trips of 0.6 s still fetched 13 copies.

## What is left

The [read cache](read-cache.md), which is off by default, removes the first two of these for closed files.

- A rank that reads before any other has opened the file fetches its first call for itself.
- A read that passes the end of the file uses no block. So a file of 64 KiB that is read in calls of 1 MiB is still fetched once for each rank.
- A read whose own node's link is the slow part still hedges, and so fetches parity as well: 1.8 copies at 2+2 in the simulator. At 32 KiB/s there, the reads ran into their deadline.
