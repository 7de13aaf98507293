# The main job at full size, at `651906b3`

**512 GiB took 81 s, which is 2.7 times the limit and misses the minute that users allow. The machines were not full: the ranks waited.**
A bare probe that waits as we do needs 1.7 times the limit, or 1.5 for nine clients in ten. So cheaper code can close half of the gap, and only more bytes in flight, in larger fragments, can close the rest.
**A stand-in for write-behind took 45 s.** Beside slow servers it also needs spare seats. At the target's fan-in, opening the file takes 11 s, and 31 s if the leader dies.

There were 64 servers and 64 clients, all virtual machines of 3 cores (AMD EPYC with no AVX-512; ext4 with no journal), and none was left out for being slow. Their network is a tunnel that uses their own cores, and has a round trip of 2 ms or more.
The build is `cargo build --release`, at every default: 16+4, encrypted, untrusted clocks. 512 ranks on 256 mounts wrote 1 GiB + 13 bytes each in 1 MiB calls, and 384 read it back. Every byte that was read was right. The ranks ran as root.
An earlier form of `bench/site/run.py` ran it all. In [full-size/651906b3](full-size/651906b3), `tables.txt` has every run, and `profiles.txt` the profiles. The patches there are throwaways that can lose data. The machines' speed drifted by a fifth within the half hour, so compare only runs that were made in turn.

## Where the time goes

One run, in which three machines were profiled for 10 s. Three figures are half, 90% and all of the machines.

| | checkpoint | restart |
|---|---|---|
| **Time** | **81.2 s** | **85.6 s** |
| **The limit** | 28 / 29 / **30 s** | 27 / 34 / **52 s** |
| How it was counted | Four times a quarter-size run of plain TCP with parity's bytes, to whichever server takes them, with no disk | Four times a quarter-size run of plain TCP in equal shares, ten minutes later |
| Opened, s | 0.4 / 0.5 / 0.5 | 0.5 / 0.5 / 0.5 |
| Bytes moved, s | 74.9 / 76.2 / 81.2 | 38.9 / 45.5 / 85.6 |
| Synced and closed, s | 74.9 / 76.3 / 81.2 | the same |
| A call, ms: median; slowest 1%; longest | 58; 230; 1,197 | 24; 115; 1,029 |
| The median server's 3 cores, up to the 90%: daemon; tunnel and kernel; idle; stolen | 0.55; 1.16; 1.15; 0.10 | 0.66; 0.99; 1.21; 0.11 |
| Its main thread: running; waiting for a core | 47%; 24% | 54%; 19% |
| Its disk: busy; requests a second | 31%; 1,315 | 25%; 3,337 |
| The median client's: mounts; ranks, tunnel and kernel; idle | 0.50; 0.83; 1.52 | 0.66; 1.31; 0.90 |
| Ranks' time inside calls | 99% | 98% |
| Why the last were last | Three clients lost 0.8 to 1.2 cores to their hosts | Two clients, done at 64 and 86 s, lost 0.5 and 0.9 cores. The first was also last under plain TCP |

**What the ranks wait for.** The mean call took 73 ms. By Little's law the mean fragment spent 11 ms on its way and 5 ms unread in the server's socket. In another run `top` gave 9 ms inside a server, from 5 to 16.
That is 25 ms. The rest is the wait for the 18th answer of 20, and whatever the mount adds, **which nothing measures:** a mount exports no timing at all.
No server had a long queue. The 512 calls in flight are 640 MiB, of which sockets held only 138.

These machines' scheduler packs threads onto few cores, so a thread often waits beside an idle one, and none averaged much over two busy cores. Each wake-up is dear here.

## In turn, at a quarter of the size (128 GiB)

Seconds for the last client, and for the median one in brackets.

| | first | second | third |
|---|--:|--:|--:|
| Plain TCP, to whichever server takes it | 7.4 (7.0) | 7.1 (6.6) | 7.6 (7.3) |
| `bench/site/rounds.c`: 20 fragments, wait for 18, with the disk | 11.3 (10.3) | 12.8 (9.3) | 13.7 (12.6) |
| `d3afc5e`, the first version: 8+2, in clear | 16.0 (11.5) | 14.1 (12.3) | 19.5 (15.0) |
| **`651906b3`** | **17.0** (15.9) | **18.7** (16.4) | **16.5** (15.2) |
| the same, with one mount on each client | 16.9 (15.6) | 16.5 (15.3) | 17.6 (15.1) |

**We are no faster than the first version,** whose opens alone took 1 to 14 s.
Plain TCP in equal shares took 52.5 s at full size. That is the manual's yardstick, but the probe beats it, so it is no limit.

## What separates the causes

One run each, of 128 GiB, in a slower period. Go by the median client: one starved client often doubled the last figure.

| | median client, s | so |
|---|--:|---|
| As shipped, three times | 18.7; 18.3; 19.4 with a server killed after 6 s | A lost server costs little. The longest call took 0.85 s |
| **Calls of 16 MiB** | **12.1** | More in flight, in larger fragments, gains the most |
| 2,048 ranks | 14.2 | More in flight gains even with small fragments |
| 8+2 | 13.2, and 17.2 later with the switches below | Half as many fragments probably gains a fifth |
| No spacing of commits; nor pauses | 18.0; 18.0 | **A wrong guess:** the deliberate waits are not the cause |
| nor commits on the receiving thread; nor receipts | 16.8; 17.3 | Under a tenth |
| All that, and three threads; or a clear-text key | 20.5; 18.9 | No gain |

The switches are `waits.patch`, which is unsafe.

## Traffic that it handles badly

The rate is the median client's, for all clients together. Slabs in 1 MiB calls wrote 6.8 GiB/s and read 13.2.

| | write, GiB/s | of slabs | read, GiB/s | of slabs | a write, ms |
|---|--:|--:|--:|--:|--:|
| Overwriting the file, for 15 s | 4.1 | **0.6** | | | 115 |
| Interleaved records of 47,008 bytes | 1.07 | **0.16** | 0.85 | **0.06** | 17 |
| Slabs in 8 KiB calls | 0.27 | **0.04** | 0.36 | **0.03** | 11 |
| One rank alone, 1 MiB calls | 0.14 | half of its link | 0.13 | | 6.6 |

In 8 KiB calls the reference checkpoint would take half an hour. The manual's "an overwrite costs 1.01" holds on one machine only.
A file that was written in 16 MiB calls, and read in such, cost its servers a fifth of the disk requests and two thirds of the CPU.
With a server dead, a restart read 11.3 GiB/s in its first 15 s.

## What write-behind and spare seats gain

These are stand-ins, and neither is safe. *Behind* is today's `--disjoint` with records of 4 MiB and twice the memory (`deep.patch`, with `PROBE_RECORD_MIB=4 PROBE_DEEP=2`). It pays for no claims.
*Seats* fills 20 of 28 (`seats.patch`), with healing off, and still encodes all twelve parities. They ran on another set of the same machines, in one build with no link-time optimisation (`designs.txt`).
Only the full-size file was read back.

| 128 GiB, in turn: last client (median), s | first | second | third | eight servers at 200 Mbit/s, one run |
|---|--:|--:|--:|---|
| Plain TCP, to whichever server takes it | 7.6 (7.0) | 7.1 (7.1) | 7.5 (7.0) | |
| Today | 18.8 (15.7) | 16.9 (15.8) | 18.7 (17.3) | 3.3 GiB/s, or about 39 s |
| **Behind** | 11.8 (10.5) | 10.9 (9.7) | 10.9 (9.9) | **1.7 GiB/s, or about 76 s.** A call took 30 s |
| Seats | 25.1 (22.6) | 23.3 (22.1) | 28.4 (22.0) | 25.4 (22.8) |
| **Both** | 10.4 (10.0) | 10.5 (10.4) | 11.2 (10.3) | **16.4 (11.4)** |

- **Write-behind gains 1.7 times.** With today's records of 1 MiB it took 16.8 (11.8), in one run.
- **At full size it took 45.1 s:** half of the clients were done at 36.4, and 90% at 36.9. The restart took 35.7 and 39.0. One starved client was stopped at 70 s, and the 510 GiB that had been read were right.
- In calls of 8 KiB it wrote 64 GiB in 12.2 s (7.1). That is 9 GiB/s at the median, against 0.27.
- **Each is harmful alone.** Write-behind doubles the time beside slow servers, probably because their groups' records fill the buffer. Seats cost synchronous calls 40%, and their slowest 1% triple. That was not traced.
- Opens take 1.2 to 3 s with a permit, against 0.5 without.

## The target's fan-in: 16,384 ranks, 1,024 mounts, 128 servers

**It runs, with no error or wrong byte. But opening the file takes 6 s for half of the clients and 11 for the last, and 31 s if the leader dies.** The target allows 20 s for everything, and 30 s with a fault.

The servers had 2 cores, and the metadata node 4. Each of 64 clients had 4 cores and 16 mounts, with 16 ranks on each mount. So this says nothing about bandwidth. Each row is one run, in this order (`fan-in.txt`).
Every writer opens with `O_CREAT`, and none with `O_TRUNC`.

| | opened: half / 90% / all | all done | a call: median; 1%; longest |
|---|---|--:|---|
| A checkpoint of 256 GiB | **6.1 / 6.6 / 11.4 s** | 31.8 s | 0.8; 4.0; **9.4 s** |
| Its restart, by 12,288 ranks | 1.1 / 1.2 / 1.7 s | 35.6 s, and 19.0 at the median | 0.7; 2.2; 6.9 s |
| A file of 64 KiB for each rank | 11.5 s: **1,400 a second** | 11.8 s | |
| Reading those | 8.3 s | 8.5 s | |
| 32 GiB, the leader killed after 0.5 s | **31.1 / 31.2 / 31.3 s** | 31.5 s | longest 5.5 s |
| 64 GiB, a server leading, four others killed after 8 s | **26.8 s** | 27.8 s | longest **13.2 s** |
| 4 KiB each from 1,024 ranks, one on each mount, while those four are rebuilt | 1.6 s | 2.0 s | |
| The same from 16,384, with the leader being profiled | **49.2 s** | 50.3 s | longest 7.6 s |

- So the opens' time grows with the ranks, and not only with the mounts: 0.4 ms each under the metadata node, and 1.6 to 3 ms under a server.
- Reading the small files took the leader's memory from 237 to 847 MiB. Idle, it spends 0.16 of a core on 1,024 mounts, and a server 0.01.
- The healthy checkpoint left the cluster **degraded:** 3.65 GiB of fragments had been skipped, in 54 of 256 groups.
- The five slowest servers had queues of 31 to 58 MiB, where the median had 5.

## Not measured

More than 193 machines, one rank on each machine, real network cards, and a whole rebuild.
