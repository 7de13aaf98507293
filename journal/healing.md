# Healing beside a checkpoint, and what it costs

**The problem.** In the reference checkpoint at `26d8db26`, three slow servers missed fragments. After 45 s a load no longer counted as a burst, so healing got a third of the clients' rate on all 64 servers,
and the checkpoint fell from 108 to 60 MiB/s a server. 3,291 decodes timed out in the queues of paced peers, and were done twice.

| Option | Why not, or why |
|---|---|
| A burst lasts 5 minutes | Its floor is 0.5 MiB/s, so any light, endless load would all but stop a rebuild for that long. |
| **From 45 s to 5 minutes, a 48th or 8 MiB/s** | Chosen. Light loads see no change. |
| **A member that is being skipped leaves that user's fragments** | Chosen too. It goes by user, or a guest who withholds fragments could stop everyone's healing. Rescues and rebuilds are exempt. |
| No time-out on a decode | A peer whose disk hangs would hold a pass for good. A peer that has timed out now gets fewer runs instead. |

The two were not measured apart.

## The cost of a rebuild

24 servers at 16+4 held 104 MiB each, on one busy machine with uncapped links. The builds ran in turn, twice each. CPU is that of all servers, idle work included.

| | CPU-s/GiB | busiest server over the mean: CPU; bytes on its link |
|---|--:|--:|
| `60e3e56` | 73, 65 | 1.09, 1.14; 1.08, 1.07 |
| `620a1dea` | 41, 40 | 1.27, 1.18; 1.31, 1.24 |

That is 0.6 of the cost, and the aim was a third. It includes every other change between the two. Runs are dealt to the peer that has fewest, and are less even at this size because each server decodes only about nine.
The shares were not measured on a cluster much wider than its groups.

The profile is flat: the kernel takes 32%, ciphers 7, checksums 6, copies 4 and decoding 2. A third would take a code that reads fewer than k sources. A replacement also reads the header logs of all its peers, and polls them twice for each record.

**A wrong step.** A member that caught up began its order afresh, within the same pass. It then asked again for all that was on its way, and 24.6 bytes were sent for each in place of 15. The pass now ends first.

## Newest files first

File ids come from blocks at random places, so reading the queue backwards does not do. A new key would need a migration that reads other rows. So each pass lists the files and sorts them in memory, 32,768 at a time.
A fragment that is missed during a long pass waits for the next.

## Links slower than the floor

At 16 Mbit/s a checkpoint moves under 2 MiB/s a server, which looks like a trickle on a fast link, and the floor of 8 MiB/s filled the link. To scale the floor by a measured rate could trap it, since paced sources make every
measurement slow. Instead, a transfer that was slower than the floor is followed by a rest, while clients are present. These are checkpoint times over the healthy one, on 20 servers at 8+2, one run each:

| rest | a server restarted | a server flaps (worst checkpoint) |
|---|--:|--:|
| none (`26d8db26`) | 1.38 | 1.85 |
| 3 times the transfer | 1.12 | 1.55 |
| **7 times, one at a time** | 1.40 | 1.27 |

So the second case gains, and the first shows nothing beyond the noise. Its cause was not traced. At full size, a client that read 1 MiB/s from each server counted as present, and a rebuild ran at 84 MiB/s in all.
Clients now count only above a 32nd of their peak. That has not been run at full size.

## The rests trapped themselves too

Sources pace what they send, so a backlog makes every transfer slow, and each earned a rest. On a busy machine a server healed at 2 MiB/s, and a fault test ran out of time.
A link that has carried 8 MiB/s in the last five minutes now never rests. The links of 16 Mbit/s were not measured again.
At first that went by the clients' rate, in which a request counts as at least 8 KiB. So very many small ones, or one of 4 MiB, made a slow link pass for fast, and healing took its floor without rests.
It now goes by true bytes, and by at most 512 KiB for each request. Eight large requests that arrive together still deceive it. To demand a rate that lasts for seconds would bring the trap back after short checkpoints.

## Decodes that time out

At full size, requests to decode timed out 1,455 times. That run was before the fix above, so the likely cause is the same trap: with a rest of 8 s after each run, a queue of eight outlasts the minute that a peer waits. This was found by reading.

A decoder went on to serve such runs for nobody. It now refuses one that cannot begin within 50 s. **No gain from that was shown.** On simulated slow links it refused 9 to 13 runs and all 72 fragments were healed, but without the rule none timed out either.
With messages delayed by up to 1 s in place of 0.6, nothing was healed in 200 s, with the rule or without. The cluster became healthy once the delay ended.
Healing was not at fault: the wiped server never registered, with or without a peer cut off. Five of six creates also failed to end within 20 s, so the metadata service hardly commits under that delay.
The likely cause is that a round trip then averages 1 s, while an election times out after 0.7 to 1.2 s and does not back off. [A trace](checkpoints-under-faults.md#messages-that-take-up-to-1-s) later showed that elections are the lesser part.

## The same trap on servers that had just restarted

A server that has just started knows of no fast link. Beside a trickle of reads, a rebuild of 28 MiB once took about 30 s on loopback. A trace of the pacer showed 15 to 21 rests in each of three ordinary runs.
Sources held fetches for 0.3 to 3.5 s, most of all in the trickle's first 3 s, which count as a burst. The decoder took that for a slow link.

These are bytes read over bytes rebuilt, which may be 8 at most. The machine's load differed between the real runs.

| | simulated, seed 0 | real processes |
|---|--:|--:|
| Before | 19.7 | 4.2 to 4.8 in three runs; once 8.2 |
| A: a burst's debt is repriced when it ends, the first slow transfers earn no rest, and a fast one ends a rest | 12.0 | 1.2 to 6.7 in six |
| A, and any prompt source shows that the link is fast. Dropped: in a backlog no source is prompt. | 12.0 | 3.0 to 5.6 in six |
| **A, and sources say how long they held a request, so that only time on the link earns a rest** | 2.8 (3.8 and 4.1 on seeds 1 and 2) | 2.9 to 3.4 in six |

The parts of A were not measured apart, nor the last change without A. To get the sources' times, a background run of one fragment now goes by `FetchRun` too. So its decoder no longer tries the seat's former first.
Fragments over 512 KiB, and copies from a former, still go by `Fetch`, which reports no time, so they can still earn needless rests. The links of 16 Mbit/s were not measured again.

## Links of 16 Mbit/s again

Healing did swamp them. 16 ranks wrote 256 MiB to 20 servers at 8+2, in 10 s when healthy, while a lost server's 64 MiB were rebuilt. Each row is one run of five checkpoints (the first: eight), on a busy machine.
Once the rebuild was over, the loss by itself cost 1.07 to 1.16.

| | checkpoints over healthy | longest call, s | healing's share of the links |
|---|--:|--:|--:|
| Before | 1.24 to 1.74 | 5.5 | up to 21% |
| Before, again; rebuilt after three | 1.88 to 2.13 | 5.5 | up to 31% |
| The sources' times ignored, which undoes the last change above | 1.23 to 1.49 | 3.4 | up to 22% |
| A: clients count as present for 3 s after they were | 1.26 to 1.69 | 4.3 | up to 21% |
| B: one transfer at a time, once one has been slow | 1.26 to 1.79 | 4.1 | up to 23% |
| A and B | 1.24 to 1.40 | 3.7 | up to 16% |
| **A, and one at a time until the link is known to be fast** | 1.25 to 1.38 | 2.3 | up to 11% |
| **The same, but a turn lasts 2 s at most** | 1.24 to 1.35 | 2.9 | up to 12% |
| **That again, at a load average of 300** | 1.31 to 1.47 | 2.6 | up to 15% |

A trace of the transfers showed two causes, both older than that change. Only a transfer that arrived during a rest waited for its turn, so several ran at once on one link.
All ranks then waited behind that server. Within a second or two the others saw no clients, and took runs of 4 MiB without rests, behind which the ranks waited next.

A turn is bounded because its transfer may be waiting for a silent peer. Beside a trickle on fast links, the simulated rebuild now reads 4.1, 4.0 and 4.3 bytes for each rebuilt, against 2.8, 3.8 and 4.1.
The worst checkpoint is under 1.5 times the healthy one, but not under 1.3. Longer rests were not tried.
