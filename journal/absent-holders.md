# A server that is down keeps its seats

**The problem.** A reboot that outlasted the grace of 60 s cost work for every record that the server held: 13 to 28 CPU-hours at 24 TB. Its successors read all their peers' logs, and so did it when it [took its seats back](reboots.md).
With spare seats there was a second cost. Four down in one group of 28 cut the grace to 10 s, and with eight of 64 dead the rebuild then made a checkpoint take 3.9 times its limit.

## Options

| option | why not, or why |
|---|---|
| The returning server adopts its earlier shard, with its cursors | Its marks are still true, so this is sound for the server itself. But its peers have by then read the successor's log under the same seat, and would skip the end of the old one. Cursors would have to go by occupant. And the successors' work, which is most of the cost, would remain. |
| Only a longer grace | Old records would lack a fragment for all that time. |
| **It is not replaced. Free seats heal in its place, and a return is a restart** | No quorum rule changes. It needs spare seats, so dense codes are as they were. |

So there are three graces (`meta/cluster/graces.rs`). After the short one, free seats heal the records that are down to k holders. After the usual one they heal all. After the long one, 15 minutes, the server is replaced.
Narrow records, first chunks and compactions are bound to their seats, and so the long grace holds only while those seats lack few members.

## Who heals

A free seat notes a record's holders in its log when it is excused. Once the leader declares a member absent, the seat reads its log backwards, and wants again the records whose turn it is.
The salt orders the free seats for each record. If all eight wanted it, each would poll 28 members, and the earliest would heal everything.

This only adds to what is wanted, so it cannot break the model's S11, and it is not modelled. A record that it misses is counted by the absent server when that returns, or by its successor.

**A wrong step.** A seat that stood in for a replaced holder is not among the noted holders. To cover that, two seats were called up wherever a holder had been replaced. They read their logs at different speeds, so each polled
before the other wanted the record, and both healed: about half of a test's records ended with a fragment too many. Now the successor itself volunteers, which also brings the fragment back to a first seat.

`server remove` needs k + S members that want nothing, since S may be excused from a record. It was therefore refused while free seats healed. But a seat that has volunteered is still one of those S,
so each shard now counts such fragments apart, and the proof leaves them out.

## No polls on a return

A seat used to be excused on a peer's word only in the record's own epoch, and every restart begins a new one. So a server that returned polled the group for each record that had gone around it.
The reason for the rule was that a holder may have lost its disk. But that takes a restart, which the group's descriptor shows. So the word now holds in any epoch, for the holders that have not restarted since.
The model passes with that rule, also for a member whose descriptor is stale, and fails without it (`spares-without-unbroken`). The sabotage is `TrustRestartedHolder`.

A successor still polls for the records of which its former was a holder, and for all that are older than its peers' last restarts.

**An old bug,** which seed 10 at 6+2+3 found: a staged fragment that reached a seat after it was excused was never freed, and so its group's formers were never let go.

## What was measured

All are real processes on four cores of a shared machine, with disks in memory. Every byte was read back.

### A return just after the grace

30 servers had 16+4+8 and a grace of 8 s. One was killed, and started again 11 s later. Each figure is one run, beside a compiler.

| records on the server | 682 | 5,461 |
|---|--:|--:|
| Replaced: its own CPU-s; the MiB that it took in | 0.37; 2.9 | 1.41; 14.8 |
| **Keeps its seats** | 0.22; 2.8 | **0.31; 3.6** |
| All servers' CPU-s from the kill to health, replaced; keeps its seats | 13.1; 5.8 | 18.3; 13.9 |

So the server's own cost is nearly flat. The cluster's is not at this size, because nearly the whole rebuild fits in the seconds that the server is away. It is bounded by that time, and not by the records.

### A checkpoint beside eight dead servers

64 servers on links of 20 Mbit/s held an older file of 512 MiB, and took 1 GiB from 32 ranks under write-behind. Eight were killed 8 s before it began. Each figure is one run. The later build also has other changes of the same day.

| times over the limit; longest call, s; MiB that servers sent | even | eight dead | eight at a tenth |
|---|--:|--:|--:|
| Replaced after the short grace | 1.34; 3.3; 25 | 4.66; 13.0; 3,696 | |
| **They keep their seats** | 1.20; 2.3; 25 | 2.31; 3.8; 1,073 | 1.37; 5.0; 45 |

Beside slow servers nothing is left to healing, so it does not fill their links. **Beside dead ones the aim of 1.2 is missed.** The traffic was not traced. It fits the older file's records that lost four of their twenty holders, in a fifth of the groups.
Those can bear no further loss, so they are rescued at once, and the pacer's floor is a fifth of such a link. All four of their fragments are healed, where one would end the hurry. That is the next thing to try.

### The rebuild

40 servers on links of 32 Mbit/s lost one that held about 48 MiB. The limit is 16 bytes for each at the sum of the links, about 5.3 s. Each figure is one run, and includes up to a second of the measuring.

| | by free seats, over the limit | by successors | busiest incoming link, over the mean |
|---|--:|--:|--:|
| Runs stay with the decoder that they were dealt to | 2.28 | 2.70 | 1.72; 1.98 |
| **A busy decoder declines after 0.2 s, and the last runs are short** | 1.78 | | 1.20 |
| That, and a decoder takes two long runs at once (dropped) | 1.86 | | 1.35 |
| That, and it waits four times as long for its last sources (dropped) | 1.81 | 1.90 | 1.29; 1.16 |
| The third row, on links with a queue of 1 s in place of 50 ms | 1.64 | | 1.32 |

The two parts of the second row were not measured apart. That missed the aim of 1.5, with the sources' links as the limit. They send 20.8 bytes for each that is rebuilt, of which 17.0 arrive: the rest is dropped where
15 sources meet at one decoder, as the last row shows (17.1 and 17.1). The guess had been that hedged fetches were the waste. And the busiest source sends 1.27 times the mean, because it shares more groups with the lost server.

Both causes were then treated. A decoder leaves out the holders whose reads take longest, and lets five sources send at a time. These runs had links of 16 Mbit/s and a build with little optimisation, on three cores.

| | over the limit | bytes sent for each | busiest source, over the mean |
|---|--:|--:|--:|
| Before | 1.71 (1.69) | 21.4 (21.4) | 1.26 (1.25) |
| The quickest holders | 1.63 | 21.2 | 1.19 |
| Four at a time | (1.70) | (18.0) | (1.27) |
| The quickest, four at a time | (1.69) | (18.2) | (1.14) |
| The quickest, seven at a time | 1.55 | 19.2 | 1.14 |
| **The quickest, five at a time** | 1.49 | 18.3 | 1.20 |

Each figure is one run. In those in brackets another program filled the cores, so only their bytes count. On fast links three waves of requests cost two more round trips for each run, which was not measured.

### What a healthy checkpoint costs the free seats

32 servers took 1 GiB under write-behind, as about 320 records, of which 35 to 44% were not on the first twenty seats. These are counts for each record, in two runs, from `absent-holders.patch`.

| | 16+4 | 16+4+8 |
|---|--:|--:|
| Marks sent through logs | 0 | 8.0 |
| Answers that carry news | 0.4; 1.4 | 3.0; 3.6 |
| Rows of logs read | 1; 12 | 19; 22 |
| Polls, and marks with too few holders | 0 | 0 |

So odd seats cause no extra telling. Answers come every 2 s whatever they carry, and are fewer for each record in a longer job. Without the counters, three runs of each in turn took the servers 6.5, 6.9 and 7.0 CPU-s
against 8.4, 6.7 and 8.5, and 1.06 times the write calls. Part of that is chance: all idle questions for news end together every 20 s, and such a wave took about 3 CPU-s for 38,000 answers. That is 0.3% of a core for each server at 16+4+8.
**Nothing here was cut.** What remains is the free seats' eight rows, which they need in order to heal for a holder.

## What is left

- A return after the long grace, or in a dense code, still costs work for every record.
- Fragments that were healed for a server that then returns stay until their records go. Reads of a record that a spare seat has taken over need decoding for good.
- A compaction needs every member, so a group makes none while one is absent. To compact without it needs another proof, and the model first.
  Meanwhile, a member whose waste makes it refuse overwrites cuts the long grace to the usual one, so writers wait no longer than with a dense code.
- If a record's first holder dies before it has announced the record, the free seats hear of that only when the holder returns or is replaced.
- The simulator's long grace is 1.5 times its grace, so that its storms reach both.
