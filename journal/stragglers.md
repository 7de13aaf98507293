# Making bad servers free

**The problem.** With four parities a write can do without three members, so a few bad servers should cost nothing. On the rig (`bench/run stragglers`: 64 servers
at 200 Mbit/s, slow ones at 50, 32 mounts, 64 ranks, 6 GiB, 16+4) they still did. Six slow servers took 1.5 to 1.65 times the healthy run, with calls of 3.7 s.
Three slow and one stopped took 1.06 times in one cluster and 1.58 in another, probably because only the second had a group with all four.

Such a write must wait for a slow server, behind everything that all clients have sent it. [laggards.md](laggards.md) kept that queue short by skipping. But a
skip costs k reads to heal, so it took about two seconds of proof, and the queues were built in those two seconds. A quicker proof skipped on healthy clusters.
Each attempt to settle that conflict had added a controller.

## The design: not sending is one decision, and giving up is another

A fragment that its write can do without now waits *in the client* while its server is late. If that guess is wrong, the fragment arrives a little later and
nothing is lost. So it needs no proof, and works from a mount's first writes. Giving the fragment up can then wait for ample evidence.

| controller | now |
|---|---|
| Defer to a latency target (`stragglers.rs`) | New |
| A backlog for each server: wait at 1 MiB, skip an outlier at 4 MiB or 5 s (`write.rs`) | Kept |
| Reads take the k earliest expected answers, avoid outliers, and hedge (`read.rs`) | Kept. The expectation now includes the client's own calls in flight. |
| Laggards: their proof, sightings, memory and test of promptness | Deleted |
| Choosing whom to skip before sending, and correcting a bad choice | Deleted. A needed fragment is just sent early. |
| The backlog's second limit, of 250 ms of work | Deleted |
| Urgent writes, and the link's ordering by due time | Deleted. A needed fragment passes the deferred ones by construction. |
| A small send buffer after a loss (`host/src/window.rs`) | Kept, and not measured again. It is for links that overflow when *all* servers are busy, and a write defers only m - 1. |

All three use one gauge, and one definition of an outlier, with a shorter proof for decisions that lose nothing.

**Why a client must pause.** One 64 KiB fragment from each of 32 mounts is 330 ms of a slow link. So one fragment in flight is already too many. After an answer that
missed the target by d, a client waits 4d, up to 1 s. A longer queue makes all clients pause for longer, so they share the server without knowing how many they are.
Slow servers still took about half of their fragments, counting those that arrived in the 5 s after the checkpoint.

**Faster hardware.** Targets are multiples of the group's median, with floors of 20 and 50 ms, so a cluster that answers in milliseconds defers nothing. There the
4 MiB are used up long before the 5 s.

## Options

These ran in turn on one cluster, through fresh mounts, and were not read back. The machine was shared, at a load of 35 to 70. Seconds:

| the target | healthy | three slow, one stopped | six slow |
|---|---|---|---|
| 3 times the median, for every member | 5.65, 5.77 | 6.50, 6.39 | 7.35, 7.30 |
| **4 times, but an outlier pauses above the median itself** | 5.75, 5.84 | 6.22, 6.18 | 6.82, 6.76 |
| The same, with the long proof of an outlier | 5.67, 5.85 | 6.21, 6.53 | 7.30, 7.51 |

Pauses of 2d and 8d were no better than 4d. For reads, one run each, at a load of 110 to 125:

| a read's expected time | healthy | three slow | six slow |
|---|---|---|---|
| Recent latency, as before | 5.06 | 5.24 | 5.54 |
| That or the queue of the client's own calls, whichever is longer | 4.82 | 5.13 | 5.36 |
| **Their sum** | 4.74 | 5.00 | 5.31 |

**Not built:** holding an outlier's *calls in flight* to the median too. A healthy server that was once taken for an outlier could then never earn a wider window, and would stay one.

## The codes

Healthy times, and each fault over them. 16+4 has medians of three, and the others one run each, so differences under 0.05 mean little. Every byte was read back,
and no healthy run skipped a fragment. Placement differs from cluster to cluster, and decides how many groups have m bad members.

| code | space | healthy, s | three slow | and one stopped | six slow | longest call, s | restart, s | restart, three slow | a rack lost |
|---|---|---|---|---|---|---|---|---|---|
| 16+4 | 1.25 | 5.97 | 1.08 | 1.10 | 1.28 | 0.48 | 4.66 | 1.10 | |
| 12+4 | 1.33 | 6.39 | 1.06 | 1.06 | 1.18 | 0.64 | 4.87 | 1.05 | |
| 12+3 | 1.25 | 6.23 | 1.09 | 1.10 | 1.39 | 1.20 | 4.85 | 1.03 | 1.08 |
| 8+3 | 1.38 | 6.88 | 1.03 | 1.10 | 1.14 | 0.75 | 4.92 | 1.07 | 1.09 |

Those runs shared the machine with builds. When it was quieter, 16+4 took 5.82, 5.75 and 5.76 s healthy (69 to 70% of raw), and 6.10, 6.03 and 6.01 s with three slow servers.

Narrower groups have better ratios, but 16+4 is the fastest in seconds in every write but one: with six slow servers 12+4 took 7.5 s against 7.7.

## What it costs elsewhere

20 servers at 8+2 on a quiet machine of 8 cores, with data in memory. Three runs each; the old code had one.

| | checkpoint, s | longest call, s | before |
|---|---|---|---|
| Healthy | 11.30-11.66 (74 to 76% of raw) | 0.86 | 11.56; 0.73 |
| A server stopped | 11.50-11.61 | 0.88 | 11.52; 0.76 |
| Killed | 11.42-11.65 | 0.81 | 11.46; 0.54 |
| Killed and restarted | 11.82-12.07 | 1.18 | 11.54; 0.60 |
| At a tenth of its speed | 11.43-11.58 | 1.09 | 11.71; 0.88 |

Restarts read at 92% of raw, and at 87% with a server stopped or dead. One saturated run of 64 s skipped nothing. Longest calls are a little longer than before, and a restarted
server costs 3% where it cost nothing. That was not traced.

On the same machine, the old and new code in turn:

| | old | new |
|---|---|---|
| Deep queues (512 ranks, 16 servers at 100 Mbit/s): seconds | 14.2, 14.2 | 14.2, 14.2 |
| The same: fragments skipped, though all servers are healthy | 233, 216 | 0, **2** |
| Uncapped and bound by CPU (20 servers, 4 mounts, 6 GiB): seconds | 4.7, 2.8, 2.6 | 4.0, 3.3, 2.7 |
| The same, with one server at 200 Mbit/s | 3.6, 3.4, 5.0 | 4.5, 4.7, 4.2 |

**The last row may be a loss,** though these runs are noisy. On fast links 1 MiB trails at once, and writers then wait 0.8 s for the proof of an outlier, as they did before. That
happens once, which matters in a run of 3 s and not in a checkpoint. The rest was not traced.

## Healing

On the rig, health was back 20 to 22 s after the checkpoint, and once after 44 s. Those are 2 to 4 times what the skipped bytes take on a slow link.

The reference checkpoint was reckoned, not run. Each server's share is 10 GiB. A server at a quarter of 330 MiB/s misses at most 7.5 GiB, which its link carries in 94 s.
Three of those and a stopped one cause 520 GiB of reads for decoding, or 27 s of the other 60 links. So the slow links decide, and by the rig's factor healing takes 3 to 7 minutes of the 20.

## What failed

- **Wrong guess: that the 600 ms limit on a write's wait could go too,** since a server that is no outlier keeps answering. Several writers compete for the room that each answer
  makes, and at 8+2 the longest calls were 1.3 to 2.2 s. The limit is back.
- **Pausing by the mean of recent latencies.** After a stall of 3 s the mean took several pauses to fall, and a healthy server was skipped. The last answer alone is used.
- **Giving up at a full backlog without asking whether the server is an outlier.** Under deep queues a healthy backlog can fill too.
- **Wrong guess: that the uncapped case needed hysteresis,** which laggards had given. Staying an outlier at half the median took 6.7, 4.3 and 3.8 s against a healthy 4.3, 3.1 and 2.9,
  which is no gain. It is the commit "Keep leaving a server behind while it has half its group's rate", and was reverted.
- **An old bug:** a healthy member's fragment counted toward its backlog until the write's *last* member answered. Beside a stopped server, every backlog looked full.
