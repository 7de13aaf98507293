# Small and interleaved reads: bands, stretches and wake-ups

**Bands are merged.** They cut the CPU of `packed` reads to about a quarter, as [the scoreboard](scoreboard-after-bands.md) later confirmed. The other changes showed no gain in rate, and are kept in [small-reads.patch](small-reads.patch), against `7c692985`.

## The problem

Without trusted clocks, 8 KiB reads run at 0.69 and 0.77 of `60e3e56`. With them, and before bands, `packed` read at half the rate of `strided`, although its neighbouring ranks share a node.

## Where the time goes

**Untrusted clocks.** At 16+4 each read asks six servers for the time, where `60e3e56` asked five. The sixth is needed in case a copy of a frozen server runs (`copy_can_desert_a_read_quorum`), so it cannot be dropped.
By arithmetic it explains a ratio of 0.83 at most. The rest of the loss was not traced.

In one profile, switching and waking threads took 45% of the mounts' samples and 27% of the servers', and no function of ours took over 1%. Of the mounts' samples, the thread with the sockets had 43%, the read gate's listeners 24%, and the watchdog 6%.
The watchdog has nothing to do there, but it waits on the FUSE connection, so every request wakes it.

**Disk reads.** Each data fragment of a small record is one disk read. These counts are arithmetic, except for `8KiB` ([counted at 8+2](reading-small-records.md)):

| scoreboard row | disk reads a MiB | MiB/s | disk reads a second | at its bar |
|---|--:|--:|--:|--:|
| `64KiB` | 80 | 578 | 46,000 | |
| `strided` | 111 | 425 | 47,000 | 99,000 |
| `8KiB` | 440 | 121 | 53,000 | 213,000 |
| `packed` | 280 | 210 | 59,000 | |

All four come to about the same figure, which suggests that the one disk under all 64 servers is the limit. That disk was not measured by itself.

**Calls of 1 MiB.** In one profile of fresh mounts, wake-ups took 22%, page faults 9%, and the five passes over the bytes 20%. Those passes are the floor. Nothing was tried here, nor for a [lone reader](page-cache.md).

## What was tried

| change | for |
|---|---|
| **Bands:** a rank that fetches a stride ahead also fetches the adjacent records of its neighbours on the node, in one lookup. | `packed` |
| **Stretches:** once four small reads meet in 256 KiB of a server's log, it reads that whole and keeps it for 2 s. | `strided`, `8KiB` |
| A window over small records grows quickly only to 256 KiB, in place of 1 MiB. | `8KiB` |
| The gate's spare listeners park for a lone caller, and the watchdog does not wait on the connection. | untrusted clocks |

The builds of the mounts ran in turn, three times, with 22 servers at 16+4, six fresh mounts, and every byte checked. The machine's load was about 150 on 32 cores, and each run lasted under a second, so go by CPU.
**The changes were measured only together, and the servers had stretches in both columns.** So the gain of stretches is unknown.

| | MiB/s: before | after | CPU-s/GiB: before | after |
|---|---|---|---|---|
| `packed`, 48 readers | 334; 306; 343 | **842; 677; 676** | 18.2; 19.5; 17.9 | **6.7; 7.3; 6.7** |
| `strided`, 5 readers | 295; 241; 266 | 262; 228; 244 | 19.0; 20.4; 19.2 | 17.4; 20.1; 18.9 |
| `8KiB`, 5 readers | 141; 121; 110 | 133; 118; 94 | 26; 31; 33 | 22; 26; 27 |
| 8 KiB calls on large records, untrusted clocks | 43; 48; 43 | 41; 42; 44 | 82; 73; 75 | 78; 81; 81 |

The bytes received for each byte read fell from 1.17 to 1.03 for `packed`, and from 1.26 to 1.37 to about 1.25 for `8KiB`. Rates of `strided` and `8KiB` were a little lower in every pair.

**A wrong guess:** that fewer wake-ups at the gate would win back the loss with untrusted clocks. They may still help where cores are idle, which this machine could not show.

## Bands by themselves

Four fresh mounts read a file of interleaved records from 22 servers at 16+4, with every byte checked. Mounts of `156cb2c7` and mounts with bands ran in turn, three times, against the same servers. The servers' page cache was not dropped.
The files had 32 MiB for the smallest records, and up to 1 GiB. Clocks were trusted, except in the last row. CPU is that of all daemons, and bytes are counted at the mounts' interfaces.
The load was 200 to 800 on 32 cores and kept changing, so **the rates say little**. Only 47,008 bytes had been tried before, and nothing was tuned afterwards.

| record | ranks a node | CPU-s/GiB: before | after | bytes received for each read: before | after | MiB/s: before | after |
|--:|--:|---|---|---|---|---|---|
| 1,000 | 16 | 645.5; 764.6; 679.8 | 146.4; 148.0; 149.2 | 5.24; 5.84; 5.95 | 1.87; 1.87; 1.87 | 4; 3; 4 | 14; 16; 17 |
| 8,192 | 8 | 88.6; 87.2; 92.3 | 24.3; 24.8; 22.7 | 1.11; 1.09; 1.09 | 1.03; 1.04; 1.03 | 42; 44; 25 | 136; 126; 108 |
| 8,192 | 32 | 124.5; 113.5; 121.3 | 18.6; 19.1; 15.3 | 1.11; 1.11; 1.09 | 1.06; 1.06; 1.06 | 24; 25; 28 | 176; 156; 266 |
| 47,008 | 1 | 28.3; 24.7; 22.9 | 24.3; 24.8; 21.7 | 1.18; 1.18; 1.18 | 1.18; 1.18; 1.18 | 35; 39; 45 | 40; 40; 41 |
| 47,008 | 2 | 27.9; 24.8; 24.6 | 15.6; 16.2; 14.7 | 1.18; 1.18; 1.18 | 1.10; 1.10; 1.10 | 38; 44; 52 | 61; 71; 93 |
| 47,008 | 4 | 21.8; 25.7; 18.2 | 10.2; 9.9; 9.0 | 1.18; 1.18; 1.17 | 1.05; 1.05; 1.05 | 65; 55; 192 | 127; 110; 274 |
| 47,008 | 12 | 29.3; 31.2; 31.9 | 6.5; 7.4; 7.6 | 1.20; 1.19; 1.19 | 1.04; 1.04; 1.04 | 39; 31; 32 | 192; 131; 131 |
| 47,008 | 16 | 28.2; 31.0; 28.3 | 6.8; 7.3; 7.0 | 1.19; 1.19; 1.19 | 1.04; 1.04; 1.04 | 42; 30; 39 | 162; 143; 184 |
| 200,000 | 8 | 7.7; 7.9; 7.2 | 4.2; 4.3; 4.2 | 1.04; 1.04; 1.04 | 1.02; 1.02; 1.01 | 510; 525; 624 | 886; 879; 1287 |
| 1,048,576 | 4 | 3.9; 3.6; 3.6 | 2.9; 3.1; 3.0 | 1.01; 1.01; 1.00 | 1.00; 1.00; 1.00 | 1084; 947; 1078 | 1407; 1126; 1384 |
| 1,048,576 | 16 | 3.1; 3.2; 3.4 | 2.8; 3.4; 3.3 | 1.00; 1.00; 1.01 | 1.02; 1.02; 1.02 | 1456; 1592; 1655 | 1670; 1484; 1604 |
| 47,008, untrusted clocks | 12 | 39.9; 37.7; 42.9 | 20.1; 24.0; 22.5 | 1.18; 1.18; 1.19 | 1.04; 1.04; 1.04 | 155; 213; 107 | 319; 157; 153 |

A lone rank has no band, and is unchanged. Sixteen ranks with records of 1 MiB gain nothing, and receive up to 2% more bytes. With untrusted clocks each read still asks six servers for the time.

### Why a band is never stale

A band is only a wider range for an ordinary block. One watch covers all of it, a recall or a local write cuts out the bytes that it touches, and none is fetched while this client is writing into it. Descriptors shared blocks before, and each read is still admitted by its own descriptor.

The scene `a_write_into_a_band_is_seen_and_leaves_the_rest_of_the_band` writes four bytes into a band, from another node and from the same one. With bands turned off it fails, because the neighbours then need a server. With eviction made to skip bands, the checker finds a stale read.

### Memory

The whole band is charged to the user who fetches it, within that user's share. A band counts its unread bytes, because its last record may be read first. If a neighbour never comes, the band goes when its lease ends.

The first version counted a neighbour's lag in the fetcher's own records, and joined records of any length. A fast reader of tiny records could then have filled its user's share with a slow neighbour's large ones. Now the lag is counted in the neighbour's bytes, and its records may be about twice as long at most. This was found by reading, and has no test of its own.

The first version also moved a sequential reader's window on without a future. That was dropped unmeasured, so that only bands take a new path.

## What is left

- Measure each of the other changes by itself on a quiet machine, and stretches with 64 servers on one disk. The simulator's disks have no `try_read`, so it would not run stretches.
- Threads that share one descriptor form no bands with each other.
