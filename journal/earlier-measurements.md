# Measurements of earlier designs

These figures are from before one-round writes, the new index and the caches. Other entries cite them.
[PERFORMANCE.md](../docs/PERFORMANCE.md) has the current ones. Unless a section names a commit, it is `81128e7`.

## The set-up

One virtual machine that ran nothing else: 32 AMD EPYC cores, 125 GiB, one disk under all servers, Linux 6.18, TCP BBR,
MTU 9000. There are 20 servers, with links capped at 200 Mbit/s each way, so **raw** is 477 MiB/s. 64 ranks on 16 FUSE
mounts write slabs of 64 MiB + 4099 bytes, in calls of 1 MiB, to one file of 4 GiB that is not sized in advance.
The time is from the first open to the last close, with fsync. A restart is 48 ranks on fresh mounts, with the page cache dropped.

Settings are the defaults. Each case has a fresh cluster, and its file is read back with every byte checked. A fault comes
3 s into the write. Times are given over the median healthy checkpoint, which took 11.52 s, at 355 MiB/s.

## Several slow servers

`bench/run stragglers`, at `1a76366`: 64 servers at 200 Mbit/s, of which the slow ones have a quarter of that. 64 ranks on 32 fresh mounts write 6 GiB, and 48 read it.
The code is the default: 16+4, or 12+3 with 16 racks. The machine is of the kind in the set-up, and ran nothing else. The build had no link-time optimisation
(`CARGO_PROFILE_RELEASE_LTO=false CARGO_PROFILE_RELEASE_CODEGEN_UNITS=16`). There were three runs, with none left out and no wrong byte. Each ratio is to the healthy case of the same run.

| case | median, s | bar | median | worst | met | longest call, s | most fragments skipped | healed within, s |
|---|---|---|---|---|---|---|---|---|
| healthy, of raw | 5.83 | ≥ 70% | 69.1% | 68.9% | **no** | 0.16 | 0 | |
| three slow | 6.08 | 1.1 | 1.04 | **1.12** | yes | 0.52 | 3,697 | 26 |
| three slow, and a fourth stopped | 6.06 | 1.15 | 1.04 | 1.05 | yes | 0.37 | 4,709 | 22 |
| six slow | 6.72 | 1.4 | 1.15 | 1.18 | yes | 0.56 | 7,105 | 35 |
| healthy, in 16 racks, of raw | 6.09 | | 66.2% | 66.0% | | 0.66 | 0 | |
| a rack of four lost after 3 s | 6.51 | 1.15 | 1.07 | 1.08 | yes | 0.38 | 3,661 | 6 |
| restart, healthy | 4.90 | | | | | 0.41 | | |
| restart, three slow | 5.28 | 1.15 | 1.08 | 1.09 | yes | 0.74 | | |

**The healthy run is short of 70% of raw,** and one run with three slow servers was over its bar. The other bars were met in every run: no call took 2 s, a healthy cluster skipped nothing,
and these 6 GiB were healed well inside 20 minutes. Slow servers stayed slow while they were healed. The lost rack's healing is counted from `server remove`.
[The journal](stragglers.md) has other codes, and the cases with one bad server among 20.

## Against other file systems

With the links uncapped. The peers are from Debian 12's packages. GlusterFS needs the file sized in advance, and MooseFS needs
synchronous chunk files to be durable: see [bench/systems/](../bench/systems). **The peers were not run in this sitting.** These are
their runs beside `b0181fe` and, last in each row, beside `657e45b`, on virtual machines of the same kind.

![Write bandwidth, uncapped](peers.svg)

| each run | write, MiB/s | cold read, MiB/s | daemons' CPU-s/GiB written |
|---|---|---|---|
| Stripeline, 8+2 | 1,810; 1,622; 1,394 | 2,231; 2,145; 2,174 | 6.1; 5.6; 5.6 |
| the same at `baseline` | 1,286; 1,165; 1,040 | 1,820; 1,778; 1,641 | 7.4; 7.3; 7.1 |
| GlusterFS, 2 copies | 348; 296 | 2,561; 2,140 | 17.1; 26.3 |
| MooseFS, 2 copies | 140; 159; 147 | 1,619; 1,559; 1,576 | 29.3; 21.4; 24.4 |

GlusterFS reads as fast as we do, or up to a fifth faster. Its other three runs read back wrong bytes (77,582, 40,836 and 183,749), and so gave no figures; the
cause is not known, and may lie in our settings. Uncapped writes slowed from each run to the next, at both commits, so compare them in pairs: 1.41, 1.39
and 1.34 times `baseline`. One rank alone, through the preload library, wrote 966 to 1,113 MiB/s where fio wrote 1,076 to 1,133. That
ratio is better than at `b0181fe` only because fio was slower.

## From 16 to 64 servers

512 ranks on 32 mounts write at 8+2, and 384 read it back, over links of 100 Mbit/s. The file is 128 MiB for each server, so
that each size runs about as long. Two runs.

![Bandwidth against servers](scaling.svg)

| servers | write, MiB/s | of what the links allow | read, MiB/s | of what the links allow |
|---|---|---|---|---|
| 16 | 143; 146 | 93%; 95% | 142; 151 | 74%; 79% |
| 32 | 291; 291 | 95%; 95% | 339; 341 | 89%; 89% |
| 48 | 436; 438 | 95%; 96% | 525; 523 | 92%; 91% |
| 64 | 550; 557 | 90%; 91% | 678; 698 | 89%; 92% |

The links are the limit at every size. Within each run, writes rose 3.9 and 3.8 times, and reads 4.8 and 4.6. A rise of more than four only
means that 16 servers did worse: each then has seconds of work queued, and its link can overflow. Had they reached their ceiling, writes
and reads would each have risen 3.6 times.

## A thousand nodes on one machine

128 servers and 870 mounts, each a process with its own connections, and a rank on each mount. They share the 32 cores, and links are
uncapped. Opens and idleness are among the bars. Each of two runs:

| case | measured |
|---|---|
| metadata requests for a checkpoint of 0.85 GiB | 2,791; 2,742 |
| and of 13.6 GiB (the bar: no more) | 2,613; 2,613 |
| every server killed and restarted at once: 3.4 GiB read back right, and healthy | 2.5 s; 2.6 s |
| 512 ranks killed in mid-write, with their mounts: their 8 GiB read | 2.9 s; 2.9 s |
| and healthy (the slow run was not traced) | **15.9 s**; 3.0 s |

| node, the worse of the two | peak memory, MiB: median, greatest | descriptors, median | idle, of a core |
|---|---|---|---|
| storage server | 48, 61 | 868 | 0.67% |
| mount | 43, 51 | 122 | 0.07% |
| metadata node | 45 | 1,280 | 10.2% |

"Idle" is the 15 s after the writes, and leaves the scrubber on. The count of requests leaves out heartbeats, lease renewals and the like,
which come by the clock.

Two runs of earlier commits went worse. At `c660774` the read after the restart never ended, probably because the harness started servers
before the old ones had gone; it waits now. Another had these processes at low priority, on a machine that other work kept full. A server
was killed during a checkpoint of 6.8 GiB, and every byte was read back right. But the metadata service lost its leader, and the slowest
open of the restart took 22 s. Starved voters are the likely cause; it was not confirmed.

## Months of checkpoints

These are from commits between `b0181fe` and `81128e7`, on a machine that other work kept at a load of 80 to 220, so trust the times least. One run of each.

### As the counts grow

Three servers at 1+2, so that each holds every record and every name. The records are of 64 bytes, too far apart to be compacted, and each file has one more.
The last column has as many as 200 GiB of checkpoints would give a server. A restart is `kill -9`, with the server's files dropped from the page cache.

| records, and files | 16,000; 1,500 | 165,000; 15,000 | 1,650,000; 150,000 |
|---|---|---|---|
| peak memory in writing them: server, mount (MiB) | 41, 33 | 62, 39 | 82, 40 |
| a follower restarts: in touch, caught up (s; the worse of two) | 0.4, 0.8 | 0.3, 1.8 | 0.9, 1.6 |
| the leader restarts | 1.5, 2.0 | 1.6, 2.0 | 1.8, 2.2 |
| all three restart | 2.3, 2.7 | 1.9, 2.4 | 2.8, 3.1 |
| the most that a restart read from disk (MiB) | 15 | 66 | 33 |


At the largest size a wiped server was rebuilt in 103 s, and peaked at 135 MiB. Then 1.5 million records were deleted at once, beside a writer. Their space was back
in 90 s, memory peaked at 126 MiB, and no write took over 0.13 s. Before [three mends](storage-engine.md#millions-of-records), with a faster writer, that was 299 MiB and 1.8 s.
The ignored test deletes a million beside the random load. It passes, with three quarters of the space back in about 40 s, which is about as long as they took to write.
On a machine at a load of about 200 it has twice given up after 120 s, once after [a mend](storage-engine.md#a-sweep-that-lost-itself-in-small-holes) to the sweep. That time freeing was four fifths done.
The vault alone opened with 300, 3,000 and 30,000 segments (as for 2 TB) in 11, 16 and 45 ms. Terabytes themselves were not measured.

### Fifty checkpoints

12 servers at 8+2, uncapped. 16 ranks write 192 MiB, keeping two, and rest for 0.9 s, which the servers do not take for a lull.

| for each ten | rotated by rename and delete | two files overwritten in turn |
|---|---|---|
| median time (s) | 0.41, 0.55, 0.34, 0.32, 0.41 | 0.68, 0.76, 0.68, 0.58, 0.31 |
| most disk in use, over the need | 5.2, 5.7, 4.0, 3.6, 4.0 | 2.1, 1.6, 1.9, 1.9, 2.0 |
| most memory in a server (MiB) | 27, 28, 35, 36, 36 | 27, 31, 33, 34, 32 |
| and in a mount | 57, 58, 58, 58, 58 | 60, 60, 59, 60, 60 |
| within 1.15 times the need after, and then at | 5.7 s, 1.08 | 0.9 s, 1.06 |

Space comes back at the rate that it is written, but late: about 2 s after an overwrite, or up to 40 s while writes go on and an eighth of the disk is free; and 4 to 6 s after a delete. So the disks hold that many seconds of
writing beyond the need, which shows only when checkpoints are seconds apart. Each server also keeps about 3 MiB for itself, so with checkpoints of 96 MiB the first
column settled at 1.18. The step in the servers' memory comes at about the time that their scrubbers start.

### A rebuild beside a trickle

12 servers at 8+2 lose one, whose share is 54 MiB, while one client reads.

| the client reads, from each server | before | now |
|---|---|---|
| nearly nothing | 0.7 s | 0.7 s |
| 1.2 MiB/s | 1.0 s | 0.7 s |
| 1.2 MiB/s, and the servers have seen no checkpoint since they started | 16.8 s; 50.5 s | 9.6 s; 9.5 s |
| 6 MiB/s, a tenth of the checkpoint's rate, for 47 s already | 14.4 s; 14.7 s | 9.5 s; 6.5 s |
| 6 MiB/s, from the moment of the loss | 58.9 s | 50.4 s |

The last row is by design: for its first 45 s, any load of over 2 MiB/s and a sixteenth of the server's peak is taken for a checkpoint.

## 400 machines, and not a thousand

**A thousand were not measured:** 999 were asked for twice, and could not be had. These are 400 virtual machines of one core and
4 GiB: a metadata node, 128 servers and 271 clients. The network's tunnel uses that same core, and speeds vary between machines and runs.

On each client one rank writes through FUSE, at 8+2. 203 ranks read the file back, and every byte was right in every run. Commit
`f50560f`, one run of each row. Slabs are 200 MiB + 13 bytes on 64 servers, and 400 MiB + 13 on 128. A small job had made the connections.

| servers | file | checkpoint | MiB/s | slowest open | longest write | restart | MiB/s |
|---|---|---|---|---|---|---|---|
| 64 | 53 GiB | 13.3 s | 4,065 | 0.7 s | 1.5 s | 6.8 s | 8,006 |
| 128 | 106 GiB | 14.7 s | 7,360 | 0.4 s | 1.3 s | 8.7 s | 12,463 |
| 128, one killed with two fifths written | 106 GiB | 15.6 s | 6,936 | 0.3 s | 1.2 s | 8.5 s | 12,818 |
| the next checkpoint, with it still dead | 106 GiB | 14.5 s | 7,497 | **4.5 s** | 1.2 s | 8.4 s | 12,891 |

- **Twice the servers wrote 1.8 times as fast, and read 1.6 times.** No server took more than 1.003 of an even share. The slowest
  rank was within 0.2 s of the whole time.
- **Stragglers seem to limit writes.** The median write took 10 to 27 ms, and the 99th percentile 340 to 500. In each run `status` blamed
  three or four servers, mostly for disks that took 60 to 250 ms a write. About 600 and 700 fragments were skipped in the two runs
  with no kill, so health was `degraded` as they ended. Reads on 128 servers were probably limited by each reader's one call at a time.
- **One open took 4.5 s,** over the bar of 2 s. A likely cause has been mended since, but not tried on these machines
  ([the journal](opens-and-idleness.md)). On mounts with no connections yet, the slowest took 1.0 s.
- **The metadata service** had 2,743 lookups, opens, closes, creates and unlinks for a job of 1 GiB, and 1,478 for the next, of 106 GiB.
- **Peak memory,** median and greatest: servers 51 and 128 MiB, mounts 38 and 42, the metadata node 39.

The run ended before the dead server's grace time did, so it shows no rebuild.

## What would give way first at 1,000 servers and 100,000 ranks

None of this was measured: it is arithmetic from the figures above, for 2,000 clients of 50 ranks.

1. **Stragglers.** A write waits when two of its ten servers are slow at once. With 3% of servers slow, as in the runs above, that
   is 3% of groups at any size, and every rank passes through them. A third parity (`--code 8+3`) cuts it to 0.4%.
2. **Asking for the size.** When every client opens a wide file, the ten servers of its first group each answer 2,000 messages, and two of
   them ask all 1,000 servers for everyone. A mount takes its ranks' creating opens one at a time, so its last rank waits for 50 lookups.
3. **Connections.** Each client talks to every server: 2,000 connections on a server, which allows 65,536, and 2 million in all.
4. **The leader** takes 1,000 heartbeats and 700 lease renewals a second. With 128 servers and 870 mounts it used 8% of a core
   when idle. Every client's open goes through it as well, so an election at the start of a job holds up all ranks.
5. **A truncate** goes to 10,000 seats, and a layout lists 1,000 groups in each file's inode.

The bytes themselves meet no shared limit: reads and writes touch only the ten servers of one group.

## The reference checkpoint at `1b88fd9`

**This was measured at `1b88fd9`,** before quotas, ACLs and the trash were added.

512 ranks on 256 FUSE mounts each write 1 GiB + 13 bytes of one file, in 1 MiB calls at the default settings (16+4, encrypted, untrusted clocks). 384 ranks read it back.
The 64 servers and 64 clients are virtual machines of 3 cores, whose network is a tunnel that uses those cores. They were the 128 of 142 that lost least time to their hosts, and the worst still lost 60%.
Such machines differ severalfold from day to day, so compare only within this table.

*With faults*, three servers' links are capped at 500 Mbit/s, and a fourth server is destroyed after about 25 s. Each row is one run, without link-time optimisation.
A job's time is its slowest rank's. The median client's is in brackets, and for Stripeline is read from the machines' counters.

| seconds | checkpoint | longest write | restart |
|---|--:|--:|--:|
| plain TCP, with parity's bytes for the checkpoint, in equal shares | 53 (51) | | 60 (36) |
| `1b88fd9` | **138** (105) | 1.1 | 118 (42) |
| `1b88fd9`, with faults | 145 (130) | 1.7 | 131 (65) |
| `60e3e56`, the previous design | unfinished at 320 (280) | | not run |

A fragment cost its server about 300 µs, and the starved servers probably set the pace ([what is known](reference-checkpoint.md)).

## The scoreboard at `59f5bde`

```sh
cargo build --release
MOUNT_FLAGS=--trust-clocks STORE_FLAGS=--trust-clocks bench/score.py stripeline --seconds 3   # as root
bench/score.py moosefs --seconds 3
```

This is **`59f5bde`, with trusted clocks**: 64 servers at 16+4 and 64 mounts, on one virtual machine with 32 EPYC cores and one disk (ext4, no journal).
64 ranks write unaligned slabs of one file for about 3 s, and 48 read it through fresh mounts. CPU is that of all daemons.

A cell has the median of three runs, and the worst in brackets. [The results](../bench/results/scoreboard-59f5bde.jsonl) have every run.

| row | shape |
|---|---|
| `1MiB`, `8KiB`, ... | The size of each call. `overwrite` repeats `1MiB` on an existing file. |
| `strided`, `packed` | Interleaved records of 47,008 bytes, from one rank on each mount, or 16 on each of 16 |
| `alone` | One rank |
| `buffered`, `disjoint` | After `setstripe --buffered` or `--disjoint`. The second, which write-behind has replaced, buffered a shared file. `buffered-alone` makes 8 KiB calls. |
| `names` | Files of 3,901 bytes, made on one mount and then used on another |

| row | write, MiB/s | MooseFS | read, MiB/s | MooseFS | write, CPU-s/GiB | MooseFS | read, CPU-s/GiB | MooseFS |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| `1MiB` | 1,078 (1,013) | 96 | 1,682 (1,614) | 748 | 10.6 (11.8) | 50 | 8.6 (9.0) | 14.8 |
| `16MiB` | 1,555 (1,366) | 190 | 2,092 (1,918) | 1,487 | 7.7 (7.9) | 30 | 7.3 (7.7) | 10.1 |
| `overwrite` | 1,072 (989) | 118 | 1,335 (1,241) | 885 | 12.2 (13.2) | 41 | 8.6 (9.2) | 13.8 |
| `64KiB` | 242 (223) | 37 | 542 (465) | 306 | 52 (57) | 101 | 19.5 (24) | 27 |
| `strided` | 207 (168) | 19.1 | 384 (337) | 218 | 70 (81) | 180 | 41 (48) | 34 |
| `packed` | 450 (394) | 26 | 1,000 (867) | 212 | 25 (28) | 131 | 16.0 (18.3) | 38 |
| `8KiB` | 51 (46) | 46 | 105 (97) | 381 | 331 (380) | 86 | 103 (118) | 20 |
| `alone-1MiB` | 171 (161) | 190 | 797 (711) | 548 | 19.8 (20) | 26 | 5.9 (6.5) | 7.8 |
| `alone-8KiB` | 5.1 (4.5) | 73 | 72 (66) | 585 | 555 (628) | 52 | 31 (36) | 8.0 |
| `buffered-8KiB` | 48 (47) |  | 109 (104) |  | 354 (364) |  | 109 (114) |  |
| `buffered-strided` | 215 (200) |  | 420 (379) |  | 62 (72) |  | 37 (40) |  |
| `buffered-alone` | 103 (83) |  | 150 (149) |  | 24 (27) |  | 10.6 (10.7) |  |
| `disjoint-8KiB` | 1,108 (1,068) |  | 1,073 (998) |  | 15.1 (15.6) |  | 16.7 (17.4) |  |
| the probe, 1 MiB | 2,273 (1,676) | | 2,384 (1,864) | | 4.1 (6.5) | | 3.2 (3.8) | |

| files a second | make | MooseFS | list | MooseFS | read | MooseFS | stat again | MooseFS | remove | MooseFS |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| `names` | 2,104 (1,836) | 1,929 | 32,693 (26,438) | 102,819 | 3,299 (3,067) | 11,340 | 59,945 (45,417) | 31,126 | 3,565 (2,933) | 16,913 |
| `names-alone` | 168 (159) | 186 | 4,096 (3,599) | 16,008 | 303 (294) | 753 | 6,101 (6,089) | 3,074 | 432 (370) | 1,581 |

- **MooseFS** is Debian's 3.0.117, with two copies and synchronous chunk files. It neither encrypts nor waits for the disks in each call. Its shared files were small beside its 64 MiB chunks, which is its worst case.
  Its figures are its **best** of three, because the host was busy during two runs. It and the probe ran on another machine of the same kind.
- **[The probe](large-reads.md#the-probe)** codes, authenticates, sends and syncs the same bytes with no file system and no encryption. It recycles its log. With a growing log, as ours is, it wrote 1,589 MiB/s.
- **Freeing space slows a disk that discards.** Reads that met it lost up to a third, and one overwrite half. The scoreboard therefore deletes no large file during a row. It still did when MooseFS was run.
- **Several rows may have become slower since `e499d8f`,** above all the reads of `overwrite` and `8KiB`, whose ratios to `60e3e56` fell by a quarter. The machines differed, and [no cause is known](scoreboard-after-bands.md).
- **The table predates this release's fixes.** Run in turn with `e16078b`, it writes large calls 11% more slowly, and is 15 to 29% slower at `names` ([the runs](cost-of-correctness.md#what-the-fixes-after-e16078b-cost)).
- **Removing files became a fifth slower** when usage counters, quotas and the trash were added.

### Without trusted clocks

Virtual machines trust their clocks only with `--trust-clocks`. Otherwise each call that a cache answers costs a round trip. Writes and large parallel reads hardly change, but **small reads are 8 to 15 times slower.**
These runs are of `a7d10c0`, an earlier commit.

| row | write, MiB/s | read, MiB/s | write, CPU-s/GiB | read, CPU-s/GiB |
|---|--:|--:|--:|--:|
| `1MiB` | 1,228 (1,176) | 1,794 (1,755) | 10.5 (10.6) | 8.8 (9.2) |
| `alone-1MiB` | 204 (189) | 515 (488) | 15.9 (17.3) | 6.7 (6.9) |
| `disjoint-8KiB` | 1,222 (1,092) | 132 (131) | 15.0 (15.0) | 165 (167) |
| `buffered-alone` | 99 (86) | 10.3 (9.7) | 26 (26) | 190 (203) |

| files a second | make | list | read | stat again | remove |
|---|--:|--:|--:|--:|--:|
| `names` | 1,128 (1,099) | 5,362 (4,886) | 1,322 (1,265) | 6,802 (6,588) | 2,511 (1,756) |
| `names-alone` | 95 (90) | 309 (291) | 108 (99) | 363 (301) | 185 (169) |

### Goals

A figure is of `59f5bde` unless its group names another commit. "×" is a ratio of medians to `60e3e56`, which ran in turn on the same machine. That build does not encrypt file data, and has full link-time optimisation, which saves about 7% of the CPU.
Two things favour the newer reads: a faster writer makes a larger file, and mounts now connect before the timing begins.

| | goal | measured | met |
|---|--:|--:|---|
| **Reference checkpoint,** all; 90%, of plain TCP | 60 s; 1.3 | [met later](../docs/PERFORMANCE.md#the-reference-checkpoint) | yes |
| with slow servers; dead ones, of the healthy time | 1.2 | likewise | yes |
| **Writes:** `1MiB`, CPU; rate | 0.4×; 2× | 0.49×; 1.3× | no |
| `1MiB`, CPU, of the probe's | 1.5 | 2.6 | no |
| `16MiB`, CPU | 0.5× | 0.58× | no |
| `overwrite`, of the time of `1MiB` | 1.2 | 1.01, and 1.09 at worst | yes |
| `64KiB`; `strided`; `8KiB` | 6×; 8×; 8× | 2.1×; 2.7×; 3.6× | no |
| `packed`, of the rate of `1MiB` | 0.5 | 0.42 | no |
| `disjoint-8KiB`, likewise | 0.8 | 1.03 | yes |
| `alone-1MiB`; `buffered-alone` | 3× | 1.5×; 2.0× | no |
| `alone-8KiB` | 3× | 2.8× | no |
| **Reads:** `1MiB`, CPU | 0.6× | 0.69× | no |
| `strided`; `8KiB`; `alone-1MiB` | 4×; 8×; 2.5× | 2.0×; 1.6×; 1.2× | no |
| `disjoint-8KiB`, of the rate of `1MiB` | 0.8 | 0.64 | no |
| `buffered-alone`, of MooseFS's `alone-8KiB` | 2 | 0.26 | no |
| **Names,** of MooseFS (64 ranks; one): make | 1 | 1.1; 0.90 | for 64 ranks |
| list | 1 | 0.32; 0.26 | no |
| read | 2 | 0.29; 0.40 | no |
| stat again | 2 | 1.93; 1.98 | no |
| remove | 0.5 | 0.21; 0.27 | no |
| **Untrusted clocks,** at `a7d10c0`: names | 5× | 1.6 to 2.6×, but 0.9× for 64 removers | no |
| no other row slower | 1× | **0.69× and 0.77× for small reads** | no |

These are medians of [three runs of `5d9c929`](variables-and-bad-servers.md). Capped links have 100 Mbit/s.

| | goal | measured | met |
|---|--:|--:|---|
| **PnetCDF,** of the rate of `1MiB` (uncapped; capped): one wait for all variables | 0.7 | 0.79, and 0.56 at worst; 0.87 | yes |
| a call for each variable | 0.7 | 0.35; 0.41 | no |
| **Three servers at 20 Mbit/s and one dead,** of the healthy time: `64KiB`, `strided`, `8KiB`, `alone-8KiB`, `buffered-alone` | 1.3 | 1.0 to 1.2 | yes |
| `packed`; `disjoint-8KiB`; `overwrite` | 1.3 | 1.4; 2.5; 4.9 | no |
| `1MiB`, if no group has all four | 1.3 | 1.17 | yes |
| `1MiB`, if one has, as in about two cases of five | 1.3 | **3.8** | no |
| **Capped links,** of raw (write; read): 64 servers at 8+2, 512 ranks | 70%; 85% | 76%; 89% | yes |
| 16 servers, likewise | 70%; 85% | 67%; 78% | no |
| 64 servers at 16+4, 64 ranks | 70%; 85% | 67%; 77% | no |
| from 16 to 64 servers, helped by the miss at 16 | 3.6 | 4.5; 4.6 | yes |
