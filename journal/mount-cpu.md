# A mount's CPU for large calls

**The aim** was that the daemons spend 0.65 times the CPU of `bee9bf8` on a GiB in 1 MiB calls, and that one mount moves 1.5 times as much.
This page is about the mount's half. **Both aims were missed**: see [the result](#the-result).

The rig ran on one quiet virtual machine of 8 EPYC cores, Linux 7.3. Unless a line says otherwise, it has 20 servers on one disk and 16 mounts at 8+2, and
64 ranks write 4 GiB in 1 MiB calls, which 48 ranks read back from cold caches and verify. CPU is in seconds for each GiB. A run lasts about two seconds, and
**runs of one binary differ by up to 15%**. Variants ran in turn, so compare within a table.

## Where it goes

Percent of the mounts' samples, before any change. A write took 1.9 CPU-s/GiB, and a read 1.7.

| | write | read |
|---|--:|--:|
| Our own passes over the bytes: split or join, parity, checksum, GMAC, zeroing | 15 | 19 |
| The rest of user time: tokio, the allocator, futures, headers and their encryption | 29 | 30 |
| TCP, with its copy and the peer's side of the virtual link | 35 | 28 |
| `/dev/fuse`, with its copy | 13 | 13 |
| Page faults outside system calls | 2 | 4 |

A written byte is copied three times: from the caller, into its fragment, and into the socket. Parity and checksums are computed in the same pass
as the second copy, with GFNI and VPCLMULQDQ, and take 3% together. The mounts were scheduled 11 times for each MiB written, and 7 times for each MiB read.

**A wrong guess:** that the passes over the bytes were the cost. If ours were all free, a write would still take 0.85 of what it does. The rest is flat, with no
function over about 1%, and is paid for each message. One busy mount runs the same code for 1.25 and 0.8, because its messages share system calls and find
warm caches. So what helps is fewer messages and less memory touched.

## What was kept

**Read-ahead fetches whole chunks.** A block of 1 MiB at any offset took 1.25 lookups at each of k servers. Blocks now end at the edges of chunks, and grow to
4 MiB, which is a fifth of the lookups. A reader that is slow, or has not read much, keeps short blocks, so that it fetches no more in vain than before.
A read that spans two blocks goes to the kernel in two parts. Mounts and servers together went from 3.54 to 3.13, and for a lone reader from 2.70 and 2.50 to 1.80 and 1.94.

**Large blocks of read-ahead are recycled, in huge pages** (`read_ahead/buffers.rs`). Page faults fell from 47 to 16 for each MiB, and the mounts' user
time from 0.73; 0.72; 0.76 to 0.62; 0.52; 0.66. Their whole CPU fell less, from 1.55; 1.47; 1.54 to 1.49; 1.26; 1.60. Buffers are not shared between users.

**Allocations of 64 KiB and more come from one heap for all threads** (`cli/src/allocator.rs`). We went looking for page faults, which were a fifth of a
buffered mount's CPU, and found that **a mount broke its bound of 256 MiB** under loads that had never been measured. Peak MiB, one run each:

| | mimalloc alone | large blocks from glibc |
|---|--:|--:|
| 48 ranks on one mount write in 4 MiB calls | 217 | 122 |
| the same, while 48 more read | 350 | 230 |
| 16 buffered ranks a mount, at 16+4 | 261 and 281 | 95 |
| 6 buffered ranks write while 6 read, with 8 threads | 318 | 158 |
| 4 ranks a mount write; 3 read | 57; 111 | 29; 57 |

With recycled buffers and 8 threads as well, the second row is 251. Page faults halved for writes. The budgets for writes, reads, read-ahead and buffered writes are separate, and add up to more than 256 MiB. So a mount on
which all are spent at once, or one with several busy users, can still exceed it.

**Records in flight no longer put a write buffer under pressure.** With 16 buffered ranks on a mount, a cluster that fell behind kept the buffer's memory full.
The buffer then sent its runs before they had grown, and those small records made the cluster slower still. Only unsent runs count now. A run also
takes less room that it may never fill. At 16+4 in 64 KiB calls, one run each:

| | 16 ranks a mount: MiB/s | all CPU | read back, MiB/s | 64 ranks on one mount: MiB/s | all CPU |
|---|--:|--:|--:|--:|--:|
| before | 991 | 7.1 | 1,207 | 654 | 9.2 |
| only unsent runs count | 1,514 | 3.9 | 2,157 | 782 | 7.3 |
| and runs double in size, not quadruple | 1,760 | 3.4 | 2,377 | 784 | 7.3 |
| and among many runs, none reserves its whole window | 1,735 | 3.5 | 2,430 | 915 | 6.2 |

What was kept is a simpler form of the last row: only a call of half a window or more reserves a whole one. 64 ranks still pay nearly double, because
20 MiB among them is 320 KiB each. Only a larger buffer would help them.

**A mount's threads follow the machine:** 2 below 8 cores, then 4, then 5 from 32, and 8 from 64. One mount with 16 readers moved 1,362 MiB/s on one thread, 2,084 to 2,428 on two, and
2,400 to 2,860 on four, where the machine was full. But tokio's threads wake one another, so spare ones are not free. Among 16 mounts on one machine, eight threads each cost about 4% more CPU
for writes and 10% for reads, and five about 5% and 3%. We chose the busy mount, because a real machine has one. `--threads` overrides it.

**Marks wait their whole 200 ms for a write to ride on.** The timer had flushed them five times a second even on a busy link. The gain is below the noise.

**Fat link-time optimisation**, with one codegen unit: writes 3.32 and 3.45 against 3.89 and 3.54, reads 2.75 and 2.72 against 3.19 and 2.91.
A release build takes about three times as long. `CARGO_PROFILE_RELEASE_LTO=false CARGO_PROFILE_RELEASE_CODEGEN_UNITS=16` switches it off.

## Tried, and left out

| | |
|---|---|
| **Sending from the thread that read the request** (`0bbb04c`) | We expected most from this, because GMAC would find the fragment in cache and no worker would be woken. Among 16 mounts it changed nothing (3.72 against 3.90), and neither did it for small or lone calls. One busy mount lost its batching. Given two cores of its own, it wrote 1,366 and 1,358 MiB/s against 1,656 and 1,598, and its servers were scheduled three times as often. |
| Chunks of 16 MiB, which split 6% of 1 MiB calls and not 25% | Writes 3.53; 3.04; 3.37 against 3.56; 4.00; 3.64. At 16+4, 8 MiB gave 3.93 and 3.85 against 4.21 and 4.20. **This is the largest gain left for writes.** But each doubling costs about a point of the raw rate on capped links ([striping.md](striping.md)), where the margin is two or three, and makes a file's narrow first chunk larger. |
| Buffered records of 2 MiB at 16+4 | 3.37 and 3.44 against 3.45 and 3.51, for 55 MiB more memory. |
| Huge pages for a mount's whole heap | A tenth less user time for reads, no gain in all, and 30 to 60 MiB more memory. |
| Two threads reading `/dev/fuse` instead of four, or eight | No gain. Eight take 50 MiB more. |

## Not built

- **Anything for a lone 4 KiB caller.** It makes 86 MiB/s, and 43% of the mount's time is the kernel waking the caller's core. Only a thread on that same core avoids it. That is what FUSE over
  `io_uring` gives, which `fuser` does not speak and the kernel has off by default. Spinning would save one of the two wake-ups, for a whole core.
- **Sleeping through acknowledgements.** Each arrives alone and wakes a thread. To catch several, the mount would have to sleep for milliseconds, and every other call with it.
- **Pacing.** These machines use BBR, whose timers were up to a fifth of one busy mount's CPU for writes. The congestion control stays the machine's.

## The result

These also include the same day's work on the storage server and on stragglers, so they do not isolate the mount. "Before" is the code before all of that.
Three runs each. CPU is that of all daemons, and the ratio is of medians.

| | write: `bee9bf8` | now | ratio | read: `bee9bf8` | now | ratio |
|---|---|---|--:|---|---|--:|
| CPU, 2 threads a mount | 3.93; 3.15; 3.58 | 3.35; 3.48; 3.49 | 0.97 | 3.35; 2.91; 3.06 | 2.62; 2.77; 2.90 | 0.91 |
| CPU, 4 threads, the default here | 3.42; 3.29; 3.17 | 3.43; 3.51; 3.04 | 1.04 | 2.87; 3.17; 2.98 | 2.99; 2.99; 2.73 | 1.00 |
| CPU at 16+4, 8 mounts, 2 threads | 3.84; 3.39; 3.77 | 3.59; 3.83; 3.92 | 1.02 | 3.60; 3.41; 3.74 | 2.77; 3.03; 3.04 | 0.84 |
| One mount, 16 ranks, servers in memory: MiB/s, 2 threads | 2,053; 1,667; 1,710 | 1,321; 1,473; 1,489 | 0.86 | 2,627; 2,249; 2,404 | 2,072; 2,037; 2,066 | 0.86 |
| the same, 4 threads | 2,172; 1,984; 2,229 | 1,859; 2,493; 1,843 | 0.86 | 2,538; 2,663; 2,581 | 2,525; 3,108; 2,466 | 0.98 |

Before, the first row was 3.77; 3.69; 4.08 and 3.50; 3.33; 3.49. With 4 threads the last row uses nearly all 8 cores, more than half of them in the servers. So this machine
cannot show how one mount scales. A busy mount still spends more than `bee9bf8` on each GiB: about half of the rise in user time is GMAC.

| MiB/s | before | now |
|---|---|---|
| One rank, 1 MiB calls, buffered write | 1,439; 1,379; 1,408 | 1,371; 1,423; 1,582 |
| and its read | 1,915; 1,912; 1,931 | 2,186; 2,254; 2,196 |
| 16 buffered ranks a mount at 16+4, write and read, one run | 891 and 1,261 | 1,554 and 2,488 |
| Links of 200 Mbit/s, write | 361; 355 | 356; 351 |
| and read | 430; 432 | 430; 430 |
