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
lasted 45 s. (It was 90 s at first; under a soak's endless load, full health then took up to 113 s to return.) Checkpoints during a rebuild took 13.7 and 12.7 s. Most of what remains is not the rebuild: 200 seats on
19 servers leave ten servers with 11, and after the rebuild a checkpoint still took 12.95 s. An idle cluster rebuilt
one server's share of a checkpoint in 10 s.

**Not built:** serving first the writes that cannot skip anyone, and healing first what is least protected.

## Hedging under deep queues

512 ranks on 16 servers at 100 Mbit/s queue seconds of work at each server. The hedge could not exceed 1.5 s, so nearly
every read hedged, and the servers sent 6,555 MiB for a file of 1,538. Now a member is late only at twice the time of the
latest answer in its round, a read never tries to do without more than m members, and the hedge grows with queues that
stay long. The same read then took 1,734 MiB, at 143 MiB/s of a possible 191.

**Wrong guess:** that opens among 870 mounts were slow from a listen queue of 128, and from a sweep for the size that fell
back to asking group by group after one hedge. With both mended, and other changes, O_CREAT went only from 6.8 s to 5.5 s.
