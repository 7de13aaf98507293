# More slow servers than a group can spare

Laggards have since been replaced: see [stragglers.md](stragglers.md).

**The problem.** The reference checkpoint at `b0181fe` missed 60 s, and skipped three or four times as many fragments as older code.
Its logs showed two or three slow servers at all times, and a longest write of 2.5 s against 1.0.

Every test until then had one bad server, and a write can always do without one. But among 64 servers any two share 1.4 groups, and
there a write needs one of them. It then sits out that server's whole queue, which is made of fragments that nobody waits for: 4 MiB from each
of 64 clients. Every rank passes through every group, with one call in flight. So 16 calls of a second each, in two groups, add half a minute to
all ranks. [flow-control.md](flow-control.md) had named this as the price of its larger budget, and had not measured it.

A slow server has ample capacity for the writes that need it. The cure is to keep the others away.

## Options

32 servers and 32 clients, each a machine of 3 cores; 256 ranks write 320 MiB each through FUSE. One server's disk is capped at 120 MiB/s and
another's link at 1,200 Mbit/s, where a server's share is some 330 MiB/s. With no fault, a smaller job ran at a rate that would make it 10 s. The variants ran in turn on
the same servers, and every run is here, in seconds. These runs were not read back.

| when is a slow server skipped? | two slow | and a third stopped | 99th percentile of calls, ms |
|---|---|---|---|
| Once 4 MiB trail, as before | 22.2, 21.9 | 24.1, 29.2 | 720 to 850 |
| Once 50 ms of work trail | 12.2 | 17.8 | 240, 300 |
| While it is late, once a fragment has trailed for 1 s (`056f6b6`) | 15.9 | | 400 |
| The same, with needed writes on a second connection | 14.6 | | 290 |
| The same at 400 ms | 11.3 | 15.5, 14.5 | 270 to 300 |
| **While it is late, once it has been an outlier for 1 s** | 10.7 | 13.9 | 250 |
| The same, at once | 9.9 | 13.6 | 180, 230 |
| The same, where late is 15 ms and not 50 | 11.4 | 13.3 | 260, 280 |
| The code 8+3, with the third rule | 11.1 | 11.5 | 160 |

*Late* is over four times the group's median answer, and over 50 ms. A server stays a *laggard* for 20 s after it was last late, so that it need not
prove its slowness again each time that its queue drains. Its last latency fades, which is what lets a fragment through to try it.

We kept the second of proof, though skipping at once was faster still. A healthy connection can stall for 0.7 s on a saturated link, and a healthy
cluster must skip nothing.

**8+3 stays an option, and not the default.** It is the better code with three bad servers, but stores and sends a tenth more at all times. With no fault it
took 6.3 s where 8+2 took 5.8 and 6.2.

**The price.** With two slow servers a mount skipped 1,100 fragments where it had skipped 250 to 310. Those records can bear one loss, and not two, until they
are healed. A server that is only far away, with bandwidth to spare, is skipped too.

## On the rig, and a stall that passed for a lag

`bench/run stragglers`: 64 servers at 200 Mbit/s, three of them at a quarter of that. Before is `51dd797` and after is `30e0479`, in turn, on a quiet machine.

| seconds | before | after |
|---|---|---|
| No fault | 6.4, 6.4, 6.5 | 6.4, 6.4, 6.4 |
| Three slow | 20.6, 20.9, 20.3 | 10.7, 11.2, 9.5 |
| Three slow and one stopped | 21.0, 21.3, 21.2 | **23.5**, 12.5, **20.1** |
| The same, the median rank | 16.0, 16.7, 14.3 | 10.9, 10.8, 9.9 |

In the two bad runs one call took 16 and 9 s. These links drop what does not fit in 50 ms, and the first two seconds overflow them before anyone is a laggard.

The same runs showed a cost: the saturated, healthy cluster skipped 0, **32** and 0 fragments, where it had skipped none. We did not trace it, but a connection
that stalls for two seconds would do it. So time counts toward the proof only while the server is answering. A silent one has its 4 MiB, as before.

With that, at `81128e7`, three saturated runs skipped nothing. Three slow servers took 13.0 to 13.6 s, which is worse, and probably the later proof; with a fourth stopped, 13.6 to 14.6 s.
The table of options above predates this change. [The reference checkpoint](reference-checkpoint.md#the-reference-checkpoint-at-82) followed it: 42.9 s with two slow servers, and 40.4 s with none.

## What failed

- **Skip only a server that some write is known to need** (`c8cf3ad`). That costs nothing with one slow server. But a client learns of the need only when its
  own rank gets to that group, and by then the others have filled the queue. On the rig (`bench/run stragglers`, on a busy machine) it took 14.8 s with three slow servers,
  against 20.9 s before and 10.9 s for the second rule above. With a fourth stopped, one call took 53 s. That was not traced; it looks like TCP backing off on the
  overflowing link.
- **Wrong guess: that a slow server shows itself by a long queue.** One at 40% of its share never got a second behind, because writers wait for whoever
  is not an outlier. It hovered at that edge, and set everyone's pace. That is the third row.
- **Wrong guess: that the urgent flag had dealt with this.** It reorders one client's queue. The wait is in everyone else's sockets, and in the server.
