# Flow control toward stragglers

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

The last is kept: it is the only one that held every call under 2 s in every fault. With one server stopped a
checkpoint then took 11.8-12.2 s, with one killed and restarted 11.7-12.4 s, and with one at a tenth of its speed
11.8-12.6 s, against 11.5-12.8 s healthy. Waiting for all is `trailing_budget: 0`. It costs about two points.

**Wrong guess:** that a healthy server never falls a factor of 4 behind. The server does not, but one connection to
it does. The rig's links drop 4% of packets at saturation, and BBR takes that for a policer: `ss` showed single flows
held at 1 MB/s, with a megabyte queued, while their neighbours ran at three times that. That is where the long calls
and the last few skips come from. Shorter retransmission timers did not help (66-77%, calls to 2.6 s). The test
machines do not allow another congestion control, so none was tried.

**Wrong guess:** that some of the healing was skipping. Marks went out after 1 s whether or not the straggler had
answered, and it then healed a fragment that was still on its way. Marks now wait for any straggler but an outlier.

## Background traffic

A server cannot see the queue on its link. The first design guessed at spare capacity from the peak rate that it had
lately moved, and gave background traffic a sixteenth otherwise. A checkpoint during a rebuild took 13.7 s, and the
next one 17.9 s: an idle rebuild uses both directions of a link, so the peak was twice what writers can reach, and
each dip in their rate released more background traffic, which deepened the dip.

Now background traffic is free while clients are quiet, gets a 48th during a burst, and a third once the load has
lasted 45 s with no lull of 3 s. (It was 90 s at first; under a soak's endless load, full health then took up to 113 s to return.) Checkpoints during a rebuild took 13.7 and 12.7 s. Most of what remains is not the rebuild: 200 seats on
19 servers leave ten servers with 11, and after the rebuild a checkpoint still took 12.95 s. An idle cluster rebuilt
one server's share of a checkpoint in 10 s.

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
over 2 s is still possible on links that drop packets: it came once in the 25 runs with one connection and a bad server.

## Hedging under deep queues

512 ranks on 16 servers at 100 Mbit/s queue seconds of work at each server. The hedge could not exceed 1.5 s, so nearly
every read hedged, and the servers sent 6,555 MiB for a file of 1,538. Now a member is late only at twice the time of the
latest answer in its round, a read never tries to do without more than m members, and the hedge grows with queues that
stay long. The same read then took 1,734 MiB, at 143 MiB/s of a possible 191.

**Wrong guess:** that opens among 870 mounts were slow from a listen queue of 128, and from a sweep for the size that fell
back to asking group by group after one hedge. With both mended, and other changes, O_CREAT went only from 6.8 s to 5.5 s.
