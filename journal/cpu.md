# Where the CPU goes

The rig with no caps: 20 servers, 16 mounts and 64 ranks on one virtual machine of 32 EPYC cores, Linux 6.18. CPU is that of
servers and mounts, in seconds for each GiB. Variants ran in turn, three times, and the figures are in that order. The machine's host
was shared: **two runs of one binary differed by up to 75%** in speed and 35% in CPU, so compare within a column.
The other side of most trade-offs here is in commit `f4ce6e7`, behind environment variables.
[mount-cpu.md](mount-cpu.md) continues this for the mount, and turns link-time optimisation on.

## The profile

A large write has no single great cost. Of its samples, sending was 19%, receiving 16%, the books' tables 17%, laying out the batch 10%,
and switching and waking threads about 13%. A cold read woke a server's threads seven times for each fragment. A rank that wrote
through the preload library spent over a third of its time in page faults.

## What changed

| | before (`0bd6996`) | after |
|---|---|---|
| write, MiB/s | 1,188; 2,078; 1,302 | 1,992; 2,070; 1,404 |
| write, CPU | 6.2; 5.4; 7.3 | 5.9; 5.2; 7.4 |
| cold read, MiB/s | 1,324; 1,927; 1,473 | 2,133; 2,271; 1,767 |
| cold read, CPU | 7.5; 7.1; 9.0 | 5.5; 5.4; 6.6 |
| 47,008-byte records, MiB/s | 384; 437; 344 | 392; 503; 368 |
| one rank by preload, of fio | 0.63; 0.60; 0.58 | 0.92; 0.87; 0.85 |
| links of 200 Mbit/s: write, MiB/s | 353; 356; 356 | 355; 356; 354 |
| and read | 448; 447; 445 | 446; 442; 446 |

- **Batches lie in huge pages, and a blob is copied there while it is in cache.** In another sitting this took writes from 1,026-1,460
  MiB/s to 1,750-1,973, and with huge pages forbidden they fell back to 1,183 and 1,287. So the gain is in the disk, which takes one piece
  of memory faster than hundreds, and not in the cache, as we had guessed. That is a virtual disk; a real one was not tried.
  The copy now runs under the tables' lock.
- **Reads go through `io_uring`.** Servers' context switches fell from 74,000 for each GiB to 20,000, and their CPU by a third. The speed did
  not move (1,445-1,539 against 1,346-1,609) until the reads landed in huge pages too, although that costs a copy.
- **The preload library keeps its fragments' memory** for two seconds. Another allocator would have done it, but must survive `fork`.
- **The overlay's keys lie inside its tree:** 1 to 6% of servers' user time for small records.

**CPU for large writes hardly moved**, and is under the bar of 6 only when the host is quiet.

## Tried, and left out

| | against the default |
|---|---|
| Fat link-time optimisation, one codegen unit | About a tenth less user time, and 3% in all. The build took 220 s instead of 60. |
| Thin link-time optimisation | CPU 5.6; 5.4; 6.8 against 5.9; 5.2; 7.4: within the noise. |
| Huge pages for the whole heap | No gain that we could see. Servers peaked at 55-81 MiB instead of 32-41, and mounts at 99-117 instead of 43-59. A kernel whose setting is `always` does this unasked, so there the daemons refuse huge pages altogether. |

Next would be the books. They are a third of the cost of small records, and the test for a deleted file alone is 5%.

## Direct or buffered, in the whole system

| | direct | buffered |
|---|---|---|
| write, MiB/s | 1,992; 2,070; 1,404 | 1,756; 1,767; 1,376 |
| servers' CPU | 2.7; 2.5; 3.5 | 3.4; 3.1; 3.9 |
| cold read, MiB/s | 2,133; 2,271; 1,767 | 2,102; 2,124; 1,576 |
| servers' CPU | 2.9; 2.9; 3.4 | 3.3; 3.3; 3.8 |

Buffered wins only when the file is still in memory: 3,420 and 3,619 MiB/s. A restart seldom finds it there.

## Batching small records and headers

47,008-byte records. The host was very busy in the first run of each, which is left out. The default ran a minute before the others.

| | MiB/s | CPU |
|---|---|---|
| **group commit, and marks that ride on later writes** | 232; 355 | 65; 49 |
| a write and a sync for each fragment | 58; 57 | 126; 125 |
| marks sent at once, in messages of their own | 352; 341 | 57; 58 |

The default's first figure is also from a busy host. Group commit is worth six times the speed. Riding marks save about a sixth of
the CPU, and no time that we could see.

## FUSE: request size, threads, and the preload library

Large writes, with the same first run left out.

| | MiB/s | CPU |
|---|---|---|
| 8 readers, 2 workers (servers 1), requests of 4 MiB | 1,386; 1,620 | 7.0; 5.5 |
| the kernel's limit of 256 pages | 1,405; 1,366 | 7.4; 7.0 |
| 2 readers | 1,592; 1,655 | 5.4; 5.3 |
| 1 worker | 1,420; 1,509 | 6.0; 5.3 |
| 4 workers, in servers too | 1,681; 1,552 | 6.9; 7.0 |

Raising the page limit pays. In a quieter sitting it gave 1,510 MiB/s at 6.7 against 1,200 at 8.6, and it halves the servers' context
switches in every run. Readers are now four, which saves a mount up to 10 MiB. One worker is a little cheaper than two, but would be
the limit of a mount with a fast link.

One rank alone, in MiB/s, before the library kept its memory:

| calls | preload | FUSE | FUSE, 256 pages |
|---|---|---|---|
| 64 MiB | 887; 912; 798 | 384; 461; 446 | |
| 1 MiB | 216; 268; 233 | 246; 301; 252 | 219; 266; 233 |

The library wins by sending the parts of a large call at once, where the kernel sends its requests in turn. With calls of 1 MiB it is
a tenth slower than FUSE.
