# Flow control toward stragglers

The limit of 250 ms on a backlog, and urgent writes, have since been deleted: see [stragglers.md](stragglers.md).

**The problem.** A write returns on all but one acknowledgement, which removes backpressure from the slowest
server. A probe that skipped whenever a queue passed 32 MiB skipped a fragment in 7% of writes on a healthy
cluster, and each skipped fragment costs k reads to heal. But a server that really is slow must be left behind.

All figures are from the rig (20 servers at 200 Mbit/s, raw = 477 MiB/s, 16 mounts, 64 ranks, 4 GiB), on otherwise
idle machines of 8 cores. A run sends about 46,000 fragments. "Healed" is an upper bound on those that were skipped.

## Telling slow from busy

Latency fails, since the busiest healthy server has the longest queue. Throughput fails, since writers that wait
for a slow server give every server its rate. The gauge measures bytes delivered for each second spent waiting,
and compares that with the group's median.

| rule | write, of raw | longest call | healed in a healthy run |
|---|---|---|---|
| Outlier at a factor of 4; 1 MiB may trail (`baseline`) | 71-73% | 1.2-1.6 s; 2.8 s after a kill | about 180 |
| The same with 512 KiB, and with 256 KiB | 69-72%, 72-73% | 1.0-1.7 s | about 200 |
| Factor of 16, or 0.6 s of silence | 68-75% | 0.9-3.4 s | about 25 |
| Nothing trails: wait for all but outliers | 70-72% | 0.7-1.4 s | about 13 |
| Only 250 ms of work may trail | 71-74% | 0.9-1.5 s, once 4.3 s; 2.5 s with a slow server | about 7 |
| **The same, and a complete write waits 600 ms at most** | 67-74%, median 72% | 0.9-1.3 s; 1.5 s with a slow server | about 8 |

The last was kept, until the window below: it is the only one that held every call under 2 s in every fault. With one server stopped a
checkpoint then took 11.8-12.2 s, with one killed and restarted 11.7-12.4 s, and with one at a tenth of its speed
11.8-12.6 s, against 11.5-12.8 s healthy. Waiting for all is `trailing_budget: 0`. It costs about two points.

**Wrong guess:** that a healthy server never falls a factor of 4 behind. The server does not, but one connection to
it does. The rig's links drop 4% of packets at saturation, and BBR takes that for a policer: `ss` showed single flows
held at 1 MB/s, with a megabyte queued, while their neighbours ran at three times that. That is where the long calls
and the last few skips come from. Shorter retransmission timers did not help (66-77%, calls to 2.6 s). The test
machines do not allow another congestion control, so none was tried.

**Wrong guess:** that some of the healing was skipping. Marks went out after 1 s whether or not the straggler had
answered, and it then healed a fragment that was still on its way. Marks now wait for any straggler but an outlier.

## A window, so that links do not overflow

The skips in a healthy cluster and the calls of over 2 s had one cause. 64 ranks keep about 4 MiB in flight toward each server, whose link
queues 1.4 MB. Dropped packets waste none of the link, but they stall single connections. So the rest should wait in the client.

A window of whole messages is too coarse: one fragment from each of 16 mounts is already 2 MB. Credits from the server would need a receipt for
each part of a fragment, which TCP has already. Neither was built. Instead a connection that has lost a packet within a minute gets a small send
buffer: what its path holds at its recent rate, and 24 KiB or three packets more (`host/src/window.rs`). The congestion control is still the machine's.

| healthy, two runs each, on a shared machine | time | longest call |
|---|---|---|
| The kernel's buffers | 11.72, 11.63 s | 0.97, 1.08 s |
| **A window after a loss** | 11.52, 11.46 s | 0.68, 0.63 s |
| A window from the start | 11.45, 11.61 s | 0.59, 0.60 s |
| After a loss, and each write to the socket cut to half the window | 11.68, 11.52 s | 0.74, 0.69 s |

Waiting for a loss costs nothing that could be measured. We believed that a network that loses nothing was never touched, which was [wrong](restart-reads.md#two-that-also-slowed-writes).

The window alone made a server at a tenth of its speed dearer: 11.9 to 12.5 s, from 11.7 to 11.8. It was seldom 16 times slower than the median,
so writes kept waiting their 600 ms for it. That factor was there for stalled connections, and could now go.

| with a slow server, four runs each | time | 99th percentile of calls |
|---|---|---|
| Stop waiting at a factor of 16, skip at 1 MiB | 11.9-12.4 s | 0.74 s |
| At 8, and 2 MiB; 500 ms of work may trail | 11.7-12.0 s | 0.73 s |
| At 4, and 1 MiB | 11.7-11.8 s | 0.41-0.48 s |
| **At 4, and 4 MiB** (five runs) | 11.6-11.8 s | 0.39-0.60 s |

The larger budget lets a connection stall for a while and lose nothing. Its price is a queue four times as long at a slow server, which a write must
sit out if a second member of the group fails. It turned out dear: see [laggards.md](laggards.md). Letting 500 ms of work trail gained 0.05 s at most, and was not kept.

Before is `39db1c3` or near it, and after is `d0a6548`, which has other changes too. Each run had a machine of 8 cores to itself.

| | before | after |
|---|---|---|
| Slabs | 11.54-11.65 s in 3 runs, two of which skipped 36 and 37 fragments | 11.43-11.61 s in 8 runs |
| Saturated for 60 s: skipped; longest call | 13; 1.66 s | 0 in each of 6 runs; 0.72 s |
| A server stopped, killed, restarted or slowed: time; longest call | 11.65-11.79 s; 0.92-2.11 s in 4 runs | 11.53-11.80 s; 0.60-1.20 s in 20 runs |
| MTU 1500 | 12.04, 12.08 s; 17 and 27 skipped | 11.87, 11.88 s; none |
| 64 mounts | 12.4, 14.5 s; a call of 3.2 s | 11.7, 11.6 s; 0.87 s |
| Restart: healthy, stopped, dead, in MiB/s | 446, 421, 424 | 446-449, 424-427, 423-426 |

With 512 ranks on 32 mounts at 100 Mbit/s, one build with its window turned off and on:

| MiB/s, three runs or more | off | on | the links allow |
|---|---|---|---|
| 16 servers | 125-138 | 139-145 | 153 |
| 64 servers | 433-438 | 551-562 | 610 |

Calls there still take up to 5 s at 64 servers and 10 s at 16, where 512 MiB in flight is itself 3.4 s of work. The kernel sends 64 KiB at a time whatever
the buffer, so 32 busy mounts can still overflow those links. A limit on each mount's writes was not tried.

Between two machines that lost 0.5% of packets at random, the window made no difference that showed through the noise: 249-400 MiB/s against 292-373, and with
4 ms of delay 236-259 against 243-267.

**Wrong guess:** that less loss would raise the rate much. The bytes on a link, with all headers, take 10.88 s, which is 79% of raw, and resent
packets add nothing to that. The rest is idle time. Links are about 96% full in mid-run, since ranks pick groups independently and a server's queue
now and then runs dry; the start and the tail cost about 0.2 s. The window shortened only the tail.

## Deleting the previous checkpoint

The links went idle together about 4.5 s after the unlink, which is when the servers removed their segments. The file system beneath is mounted
with `discard`. With no Stripeline at all, removing 60 files of 64 MiB from it took 0.96 s, and for that time 20 writers got a sixth of their usual
synced writes through. That is 9% of a checkpoint.

Freeing now waits for the end of a burst, 45 s at most, while there is room for the rest of the burst and 4 GiB more. A checkpoint then took
11.39-11.45 s in five runs. Without the wait it took 11.39 and 11.58 s on one such machine, and the old code 12.41 s on another: disks differ.
That wait was too generous to checkpoints with no lull between them: fifty of 96 MiB, a second apart, took 19 times their need before anything
was freed. So it also ends once the clients have moved as many bytes as the server held when it began, and comes only once in a load. The same run then
peaked at 7.2 times, and stayed at 4.2, which is the 4 to 6 s that a delete takes anyway. Counting from the start of the load would be tighter, but a
checkpoint that closely follows the one that it replaces would lose the gain.
On a disk that is short of room, and under a load that never pauses, deleting costs what it did.

## Background traffic

A server cannot see the queue on its link. The first design guessed at spare capacity from the peak rate that it had
lately moved, and gave background traffic a sixteenth otherwise. A checkpoint during a rebuild took 13.7 s, and the
next one 17.9 s: an idle rebuild uses both directions of a link, so the peak was twice what writers can reach, and
each dip in their rate released more background traffic, which deepened the dip.

Now background traffic is free while clients are quiet, gets a 48th during a burst, and a third once the load has
lasted 45 s with no lull of 3 s. (It was 90 s at first; under a soak's endless load, full health then took up to 113 s to return.) Checkpoints during a rebuild took 13.7 and 12.7 s. Most of what remains is not the rebuild: 200 seats on
19 servers leave ten servers with 11, and after the rebuild a checkpoint still took 12.95 s. An idle cluster rebuilt
one server's share of a checkpoint in 10 s.

Later, counters on the links showed the busiest one full from start to end, so only fewer bytes could help. Its 11 seats take 11.97 s. Half a second
more went to decodes that were under way when the checkpoint began, and could no longer yield. With 4 MiB of those at each server instead of 24, a
checkpoint took 12.6-12.9 s in seven runs, against 12.8-13.1 s, and an idle rebuild 9.0-9.4 s against 7.5 s. Against a healthy 11.46 s that is 1.11 times.

## What is least protected goes first

A member cannot tell from its own book how exposed a record is, and a rule for whole groups would miss the record that was
skipped on one server before another was lost. So it polls its peers for each page that it wants, as it would for unmarked records. A
record with exactly k fragments left is a *rescue*. That one count covers groups too, for a silent member holds nothing.

The priority travels with the request to the decoder and to its sources. While rescues pass through a server, other background
requests get four turns a second. Rescues still yield to clients. There are only these two ranks, whatever m is.

- **Tried first:** one pass, with the rescues in front. A replacement starts to heal while it is still reading its peers' logs, so
  that part ran on a nearly empty book, and never again. Rescues now have passes of their own, beside the others.
- They have their own room for decoding too, since the shared room is held by the requests that give way to them.
- The poll also tells the decoder whom to pass over. Without that, a decode that chose a dead source lost a hedge of 2 s.
- **A mistake:** a peer that missed the poll's deadline first counted as lacking. A rebuild fills the links, so it raised false rescues, and
  all else gave way to them. An idle rebuild on the rig went from 6.6-7.0 s (five runs) to 7.7-8.3 s (four). Now only a silent peer
  counts so, and it takes 6.2-6.8 s in four runs of six. The other two took 8.2 and 8.6 s, on a busy machine; they were not traced.
- A peer used to stop being *silent* whenever it was asked again, which for a black hole is nearly always. It must now answer a greeting first.

## Reads that waited for a frozen server

With a server frozen, a read now and then took 3 to 9 s. The simulator gave 1.8 s again and again, which is 36 of its hedges: all that
gathering allows. The record had been overwritten between the lookup and the fetch. Two members had reclaimed it, so the frozen one was
the k-th source, and the read waited for it instead of looking again. Now it starts over once m members lack a record and only slow ones
are left. Patience returns after six attempts, since with two faults the slow member may be the only way.

Two smaller waits were in the lookup. A narrow read that had hedged had its answers, and still sat out the next tick. And one that met a
write in flight waited a hedge for the member that it was already avoiding.

| longest read, with one server frozen | before | after | with no fault |
|---|---|---|---|
| Simulated, at four codes | 1.82 s | under 0.35 s, which a test now demands | 0.035 s |
| Real, at 4+2: four writers and four readers on the same 500 KB, 22 s | 12.0 s, 9.2 s | 1.7 s, 0.9 s | 0.5 s, 0.4 s |

The real runs shared their machine, at a load of 100 to 200. What is left there was not traced; a read that keeps losing its record to
writers backs off, for up to 500 ms a time. Writes still wait up to 0.8 s for a server that has just frozen: that is the backpressure above.

## Writes that cannot skip anyone

Once a group has an outlier, its writes need every other member. Their fragments now overtake whatever has waited less than 500 ms
in a link's queue. The limit keeps reads and other files from starving. A server has no queue worth reordering: it commits in batches.

That helps only where a client has more queued than its socket takes, and its gain was not measured. It does not explain the calls of over
2 s on the rig. In those, traced, one *healthy* connection stalled while the bad server had used up the slack: one write had eight
acknowledgements after 56 ms and the ninth after 2.55 s, with 384 KiB ahead of it. It then waited another 0.6 s for the slow server.

**Tried, and taken out:** after 300 ms, send the fragment again on a second connection, and keep to that one if it answers first. These are 18
runs of each, in turn, with a server stopped, killed or slowed, on a machine at a load of 65 to 130.

| | longest call: median, worst | checkpoint: median, worst |
|---|---|---|
| one connection | 1.35 s, 1.91 s | 11.9 s, 13.6 s |
| two | 1.13 s, 3.23 s | 12.0 s, 15.4 s |

The usual call gained a little, and the worst run was worse. Without the change of connection, 5 of 18 runs took over 13 s. So a call of
over 2 s was still possible on links that drop packets: it came once in the 25 runs with one connection and a bad server. The window mended that.

## Hedging under deep queues

512 ranks on 16 servers at 100 Mbit/s queue seconds of work at each server. The hedge could not exceed 1.5 s, so nearly
every read hedged, and the servers sent 6,555 MiB for a file of 1,538. Now a member is late only at twice the time of the
latest answer in its round, a read never tries to do without more than m members, and the hedge grows with queues that
stay long. The same read then took 1,734 MiB, at 143 MiB/s of a possible 191.

**Wrong guess:** that opens among 870 mounts were slow from a listen queue of 128, and from a sweep for the size that fell
back to asking group by group after one hedge. With both mended, and other changes, O_CREAT went only from 6.8 s to 5.5 s.

## A trickle held back a rebuild

In the reference checkpoint at `b0181fe` ([figures](reference-checkpoint.md#the-reference-checkpoint-at-82)), a destroyed server was rebuilt at 7 MiB/s
while one starved client read at 59 MiB/s. That is 0.9 MiB/s from each of 63 servers, and `pace.rs` calls clients quiet below 1 MiB/s. A load that hovers
there may keep starting new bursts, in which healing gets 0.5 MiB/s on a server; 11 servers were healing. A unit test with such a load gave just that rate.
Clients now also count as quiet below a 32nd of their own peak in the last 20 minutes or so. Unlike the first design's peak, this one
leaves background traffic out. It has not been run on those machines again. A server that has seen no checkpoint since it started still
goes by the constant.

On real processes ([figures](earlier-measurements.md#a-rebuild-beside-a-trickle)) that mend held for the case that it was made for, and left three.

- **A threshold only moves the place to waver at.** Now a load begins at twice the rate at which it ends. A trickle between the two starts no burst,
  and one above them has no lull, so its burst ends.
- **A light load got a third of its own rate,** however idle the server. Outside a burst, background traffic may now have half of what is left of the
  peak after four times the clients' rate. That is nothing once they use a quarter of it.
- **The peak faded in 20 minutes,** so jobs that checkpoint every few hours had none. It now fades over a day.

**Not done:** giving that spare rate in a burst too. A peak can be stale, as when links are capped after a file was written, and a checkpoint would then
pay for it. So a light load still holds a rebuild back for its first 45 s. A restarted server gets the floor of 8 MiB/s until it has seen a checkpoint.
