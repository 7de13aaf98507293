# The reference checkpoint, and power cuts, on separate machines

## Questions that one machine cannot answer

1. Does every acknowledged write survive when all servers lose power at once, under load, on a real kernel's file system? It takes 21 servers of one core at 16+4, and two clients.
2. How long do 512 GiB take on 64 servers of 3 cores, beside plain TCP, healthy and with faults, and what limits them? One machine holds a tenth of that, so the new index has never carried 10 GiB a server under load.

## Power cuts

Sixteen writers overwrote their own parts of one file in calls of 100 bytes to 1 MiB, or made small files, and noted each call that returned on another disk. Then every server and client lost power at once, which dropped the unsynced writes of a journaled ext4.
That cut keeps direct writes, and tears no block. So in two cuts of three, a `seccomp` filter refused the servers `O_DIRECT`, and they wrote through the page cache.

At 1b88fd9, three cuts lost none of 20,223 acknowledged calls, the cluster came back unaided, and `fsck` found nothing.
As a control, at 26d8db2, the filter also made syncs do nothing. Servers then lost thousands of commits, said so, and the file system could not be mounted.

## The first run at full size, at 26d8db2

64 servers and 64 clients, all virtual machines of 3 cores, with 256 mounts at the default settings. The network is a tunnel that uses those cores. The median machine lost a quarter of a core to its host, and two servers and four clients lost more than one.

| | most clients | the last |
|---|--:|--:|
| plain TCP, 640 GiB to the servers | 53 s (three quarters of it in 25 s) | 75 s |
| checkpoint | about 135 s | about 185 s |
| plain TCP, 512 GiB from the servers | 25 s | 68 s |
| restart | about 45 s | not done after 115 s, when the run was ended |

The checkpoint's and restart's times are read from the machines' counters. 80 GiB took 24.6 s in calls of 1 MiB, and 13.0 s in calls of 16 MiB. The comparison with 60e3e56 failed through a slip in the script.

- **The machines are bound by packets.** A server moved about 15,000 a second, as against 12,000 under plain TCP. A fragment cost 8.7, where 4 would do. A third went between servers that follow each other's logs, and 11,000 marks came by themselves beside 27,000 fragments: one mount writes to one server only four times a second.
- **Healing took a third of the checkpoint's speed.** Slow servers missed fragments, and began to heal after 50 s. The rate fell from 108 to 60 MiB/s a server. Afterwards every server moved 55 MiB/s each way for over 100 s, and 3,291 requests to decode timed out. No run on one machine lasts long enough to show this.
- A server made about one disk write for each fragment.

## The second, at 90ca4db

Peers now trade news every 2 s while busy, marks wait for a write, commits are spaced, and healing waits out a checkpoint. These were other machines: AMD with no AVX-512. Of 142, the 14 that lost most time to their hosts were left idle. Two servers and a client still starved later.

| | most clients | the last |
|---|--:|--:|
| plain TCP, 640 GiB to the servers | 36 s | 38 s |
| plain TCP, 512 GiB from them | 66 s | 99 s |
| checkpoint, from the counters | about 85 s | not done after 110 s, when the run was ended |
| 80 GiB: `bench/rounds.c` with no disk | 5.8 s | 8.9 s |
| 80 GiB: 60e3e56 | | 26.8 s |
| 80 GiB: 90ca4db; while healing; with CUBIC for BBR | | 15.7; 18.5; 14.6 s |
| 80 GiB from 2,048 ranks | | 12.2 s |
| 256 GiB, three servers capped and one destroyed | about 50 s | 56.8 s |
| its restart | about 22 s | 74.8 s |

- A fragment cost 5.2 packets, and healing stayed out of the way.
- **Wrong guess:** that BBR's pacing, or the wait for 18 answers of 20, explains the gap to plain TCP. The bare probe waits likewise, and is as fast as plain TCP under either.
- Disk writes rose to 2,600 a second as the rate fell, so commits were often not spaced. One read hastened the next 32, and the least latency of any writer counted. Both were changed.

The third run asks what those changes gain, and how much of the gap a bare probe has too once it writes to the disk. The power cuts are repeated, since records can now be narrow.

## The third, at 1b88fd9

[The results](../docs/PERFORMANCE.md#the-reference-checkpoint) are in the manual. These machines had AVX-512, and lost more time to their hosts than the second set.

- **Wrong guess:** that disk and network share a thread of the host, so that no program could do much better. `bench/rounds.c` moved 80 GiB in 9.3 s at the median client with the disk, and in 9.8 s without. That would be about 60 s at full size, where we took 105.
- **The change to spacing did nothing.** A server still made about 2,000 disk writes a second, and 2,400 as the load ebbed. [A smaller run](#a-smaller-run-to-trace-the-gap-at-7c69298) looked into this.
- Writers skipped 5% of their fragments. The starved servers probably set the pace, and each fragment costs a usual server about 300 µs, so that cost is the thing to cut.
- The last clients of each restart had lost two of their three cores.
- Requests to decode timed out 1,455 times in the two runs together, nearly all in the one with faults. [healing.md](healing.md#decodes-that-time-out) has the likely cause.
- 60e3e56 ran with a spare machine in the destroyed server's place. Its rate fell from 51 to 30 MiB/s a client as it went on.

## A smaller run, to trace the gap, at 7c69298

The question: where do a server's 2,000 disk writes a second come from, and what else separates us from plain TCP? One machine cannot say, because it has neither the tunnels nor a disk for each server.

There were 24 servers and 24 clients of 3 cores (AMD EPYC, some without AVX-512; ext4 with no journal). 192 ranks on 96 mounts each wrote 128 MiB + 13 bytes in 1 MiB calls at 16+4. Nothing was read back.
The build had no link-time optimisation, and had temporary counters and switches in `wal/commit.rs`. Each row is one run, in this order, so differences of a tenth mean little. Two machines were profiled during the row "as shipped".
Rates are the median server's in the steady part, and commits are one server's.

| | seconds, last client | MiB/s to the disk | disk writes a second | commits a second |
|---|--:|--:|--:|--:|
| plain TCP, with parity's bytes | 6.9 (median 5.3) | | | |
| `bench/rounds.c`, with the disk | 7.2 (median 4.8) | 250 | 2,900 | |
| as shipped | 9.5 | 180 | 950 | 120 |
| commits spaced by 10 ms | 8.5 | 185 | 670 | 90 |
| the same, with the thread asleep between commits | 11.5 | 180 | 450 | 67 |
| never committing in place | 9.2 | 187 | 1,100 | 155 |

- **Wrong guess: that commits are not spaced.** At full load a commit held about 20 fragments. Writers named 20 ms where the median call took 53, so commits began at least 5 ms apart.
- **A commit is six to eight disk writes here.** The log grows on a file system with no journal, so each commit also takes a receipt and a second sync.
- **Disk writes peak as the load ebbs.** They reached 2,200 a second at 53 MiB/s, when the named latency had fallen to about 9 ms and commits were small. The full-size run's servers were also short of work, which may explain its figure. That was not checked.
- **Disk writes are not the limit.** Halving them left the steady rate unchanged, and the probe is faster with three times as many. No variant was kept.
- **The usual server is not short of CPU.** A fragment cost it about 200 µs, or 0.6 of a core in all, and one core of three was idle. In a profile the tunnel took about as much as the server. The server's largest items were decryption, at a ninth, and checksums, at a fourteenth.
- **Two servers fell behind,** at 133 and 146 MiB/s beside 175. They were also the slowest under the probe, at 198 and 214. Each spent about 0.73 of a core, so a fragment cost them half as much again.

The cause of the gap is still not proved. The next thing to try is to take decryption and checksums off a slow server's one runtime thread, since even those two had idle cores. Recycling the log would save disk writes, which were not the limit here.

## Older designs

### The reference checkpoint on 256 mounts

512 ranks on 256 FUSE mounts each write 1 GiB + 13 bytes of one file. 384 ranks read it back in calls of the same size, and check every byte. The bar is 60 s for each.
The 64 servers and 64 clients are virtual machines of 3 cores. Their network is a tunnel that uses those same cores, and the servers were about three quarters busy.
Several machines lost 10 to 40% of their time to their hosts, so `status` named one or two slow servers even with no fault.

*With faults*, three servers' links are capped at 500 Mbit/s, about a quarter of their share. A fourth server is lost 20 to 28 s into the checkpoint: it is cut off from all
others, or in the last row destroyed. These are all the full-size runs, on the same machines. **There is one run of each, not three.** Every byte was right in each.

| commit | code | calls | faults | checkpoint | longest write | restart |
|---|---|---|---|--:|--:|--:|
| `bee9bf8` | 8+2 | 1 MiB | no | 44.9 s | 0.8 s | 43.4 s |
| `bee9bf8` | 8+2 | 1 MiB | yes | **69.8 s** | 13.6 s | 54.1 s |
| `64e6edb` | 16+4, the default | 1 MiB | no | **64.7 s** | 0.9 s | 41.4 s |
| `64e6edb` | 16+4 | 1 MiB | yes | **70.6 s** | 1.0 s | 45.2 s |
| `64e6edb` | 12+3 | 1 MiB | yes | 58.3 s | 2.2 s | 41.2 s |
| `64e6edb` | 16+4 | 8 KiB, buffered | no | 41.6 s | 0.7 s | 56.3 s |
| `cc87a32`, without link-time optimisation | 16+4 | 8 KiB, buffered | yes | 53.7 s | 3.0 s | 48.7 s |

- **At the default code, unbuffered 1 MiB calls miss the bar on these machines, even with no fault, and are slower than at `bee9bf8`.** The limit is the CPU that each message
  costs, and 16+4 sends twice as many as 8+2. Bad servers now add 9%, where they added 55%. 12+3 met the bar, and so did buffered writes ([why 16+4 is still the default](wide-codes.md#on-machines-that-are-short-of-cpu)).
- **A mount's peak memory** was 307 to 321 MiB at `64e6edb`, over the limit of 256, because a deferred fragment kept its whole record. With that fixed it was 118 MiB. One client was sampled.
- One open took 4.2 s in the last row. That was not traced. Healing was not timed at this size, and `bee9bf8` was not run in 8 KiB calls.

### The reference checkpoint at 8+2

512 ranks each write 1 GiB + 13 bytes of one file, in 1 MiB calls **through FUSE**, at the default settings (8+2). 384
ranks read it back and check every byte. The bar is 60 s for each. The 64 storage servers are virtual machines of 3 cores and 12 GiB, the 32 clients have 6 cores and 24 GiB,
and the metadata node has 2 cores. Their network is a tunnel that uses those same cores, and its speed varies between machines and days.
The servers' page caches held under 140 MiB; what their hosts cache is unknown.

These are all the runs at `81128e7`, in order, one of each. Every byte was right in each.

| run | checkpoint | longest write | fragments skipped | restart |
|---|---|---|---|---|
| healthy | 40.4 s | 0.6 s | 9,805 | 56.2 s |
| a server stopped after 18 s, for 45 s | 37.8 s | 0.7 s | 56,516 | 56.5 s |
| one disk capped at 80 MiB/s, and another server's link at 800 Mbit/s | 42.9 s | 2.2 s | 145,495 | 59.2 s |
| a server destroyed after 21 s | 36.5 s | 0.8 s | 34,865 | 56.7 s |

- **The rebuild was over 94 s after the loss,** of which 60 s is the grace time.
- **The restart has little to spare, and is bound by the clients' network.** It moves 277 to 292 MiB/s into each client, where plain TCP moved 250 to 421.
- **Writes wait for the slowest servers.** The median call took 18 to 22 ms, and the 99th percentile 200 to 260. Even the healthy run skipped 0.2% of its
  fragments, in the ten groups of one server.
- **Peak memory** (limit: 256 MiB) was 206 MiB in a server and 145 in a mount.

The ceilings were measured on all the machines at once, before the runs. Plain TCP from every client to every server put 345 to 604 MiB/s
into a server (median 476), where the bar needs 171. The other way, clients took in 250 to 421 (median 309), where the bar needs 273. Direct writes of 1 GiB to disk ran at
1,700 to 4,600 MiB/s (median 3,000).

**Earlier sets,** each on other machines, had 64 clients of 3 cores. One of them missed the bar in every run.

| commit | healthy | a server stopped | one destroyed | restart |
|---|---|---|---|---|
| `81bfbfc` | 38.6, 39.2 s | 39.8 s | 39.4 s | 28 to 31 s |
| `db9c2d9` | 50.4 s | | 47.0 s | 33, 35 s |
| `b0181fe` | **80.7, 62.8 s** | **about 105 s** | **about 150 s** | **121.6, 63.7 s,** and two cut off |
| `db9c2d9`, on those same machines | **70.5 s** | | | **62.7 s** |

The last machines were poorer: a median of 308 MiB/s into a server, and disks of 1,130. One or two clients lost half their processor time to their hosts, which
nothing here can mend. But a dead server beside a slow one also slowed every client, and that [was ours](laggards.md). The machines differ too much
for these sets to show what the mend gained; the journal has old and new on the same ones.
