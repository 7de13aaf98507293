# Units, chunks, codes, and which fragments a read takes

Figures are from the rig (20 servers at 200 Mbit/s, raw = 477 MiB/s, 16 mounts, 64 ranks, 4 GiB in 1 MiB calls, read
back by 48), on otherwise idle machines of 8 cores. Their processors differ, so CPU figures compare only within a row.

## Reads go around long queues

**The problem.** Restart reads reached 85-86% of raw, and 74-79% with a server dead. Every server held an even share
(615 to 630 MiB), so the loss was in time: at any moment some servers had several ranks queued and others none.

A read needs any 8 of 10 fragments, so there is a choice that a write does not have.

| which fragments | healthy | one server dead |
|---|---|---|
| The data fragments, unless one is an outlier (`baseline`) | 84.5-86.1% | 73.7-79.2% |
| **The 8 with the shortest recent waits** | 91.9-94.7% | 86.5-90.9% |

A parity fragment must be quicker by a quarter and by 10 ms, so an unloaded cluster seldom decodes. Reads under
256 KiB never detour. The reader names the columns that it will decode, so that it all takes one round trip.

**What failed.** A read that found a fragment missing used to fetch all k again, because what it had fell one block
short at an end. Just after a stopped server came back, reads ran at 60% of raw. Now only the ends are fetched.

## Chunk size

A rank stays with one group for a chunk, so smaller chunks mix the load faster. They also cut more calls in two.

| chunk | write, of raw, each run |
|---|---|
| 8 MiB (`baseline`) | 74.7, 68.1, 74.3, 73.0, 72.1 |
| **4 MiB** | 67.9, 72.5, 75.6, 74.7, 74.2, 73.8, 73.0, 73.0, 73.4, 73.6, 72.7 |
| 2 MiB | 69.3, 75.4, 73.2, 76.4, 74.4 |
| 1 MiB | 76.1, 65.8 |

The gain is about a point for each halving, which is within the noise of one run. An unaligned 1 MiB call makes
1.125 records at 8 MiB, 1.25 at 4 and 1.5 at 2, and index work grows with records. 4 MiB is the compromise.

### Large chunks

Where the servers' CPU is the limit, the cut calls matter more: a prototype with 16 MiB chunks throughout took 11% less of it. So chunks after the first 256 are now four times as large, and an unaligned 1 MiB call there makes 1.06 records.
The final layout was not timed by itself, nor on capped links.

**What failed.** At first only 16 chunks were small. A checkpoint of 512 MiB then gave 17 servers from 88% to 108% of an even share, because its last run of large chunks was far from whole.
Ranks that interleave 1 MiB calls beyond the first GiB still meet a quarter as many groups at a time as they did.

## Stripe unit

One run each, on one machine, where 47,008-byte records are limited by its 8 cores.

| unit | 47,008-byte records: write, read | bytes stored for each byte (by arithmetic) |
|---|---|---|
| 512 bytes, which all but splits each write evenly | 33.6%, 42.5% | 1.26 |
| **4 KiB** | 36.8%, 36.5% | 1.35 |
| 64 KiB | 21.7%, 24.5% | 2.6 |

With 64 KiB, slabs also fell to 66% and their reads to 82%. An even split saves 7% of the bytes of such records, gained
no speed, and would send a 4 KiB read to eight servers instead of three.

## Code

| code | write | read | daemons' CPU, s/GiB |
|---|---|---|---|
| **8+2** | 71-73% | 85-86% | 7.4-8.5 |
| 16+2 | 84-85% | 92% | 12.5-13.6 |
| 8+3 | 68% | 94% (with detours) | 9.9 |

16+2 is a sixth faster where the servers' links are the limit. It sends 1.8 times the messages, heals each fragment
from 16 others, and a group of 18 meets two stragglers at once about three times as often. On separate machines the
limit was CPU and disk, not links. So 8+2 stays the default, and `format --code 16+2` is there for slow networks.

## CPU for small records

47,008-byte records cost 200 µs of CPU for each fragment, 60% of it in the kernel, and much of that in waking threads.

| change | write, of raw | daemons' CPU, s/GiB |
|---|---|---|
| `baseline`: 4 threads, glibc's allocator | 23-29% | 44-54 |
| mimalloc | 35-39% | 34-38 |
| and 2 threads | 42% | 33 |
| and 1 thread | 52% | 26 |

Storage servers now default to one thread beside their disk threads, and mounts to two. With large writes and no cap
that made no difference (277-328% of raw, against 313%). **Trap:** with transparent huge pages mimalloc took a storage
server to 530 MiB; without them it peaks at 80.

**Trap:** at full size, storage servers still peaked at 229-335 MiB, against a limit of 256. Each of the 32 disk threads
allocated the buffers that it read into, and so kept pages of its own in every size. With the buffers allocated by the
thread that asks, eight read passes no longer raise the peak at all (48 MiB, where they took it from 50 to 95).
