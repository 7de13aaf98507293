# Spare seats

## The problem

A write at 16+4 can skip two of its twenty servers, or three in two rounds. A group with more slow members than that sets the pace of the whole job, since every rank passes through every group.
With 64 servers, eight at a tenth of the speed made a checkpoint take over six times its limit on capped links, and twice as long on separate machines. Eight dead ones stop a fifth of the groups.

A throwaway gave each group 28 seats, as a plain 16+12 code, and filled the twenty fastest. That rode out the slow servers. But it cost synchronous calls 40%, its readers fetched 3.4 times the file,
it had no narrow records, and it could not heal. This entry is the first exact version. A code with spare seats has a third number, as in 16+4+8.

## The quorums

Two aims pull against each other. Eight dead servers of 64 should stop nothing, which wants large sets to choose from. Small calls should cost what they did, which wants a small, fixed [core](narrow-records.md).
The odds below are hypergeometric, for 64 random groups on 64 servers of which eight are dead.

| rule | a small write; a small read | dead that stop a group | a group stops | some group stops |
|---|---|---|--:|--:|
| No spare seats | 9; 5 | 4 of 20 | 20% | always |
| Quorums of the whole group | 20; 13 | 12 of 28 | never | never |
| A core of 9 that knows every record, by bare headers | 9; 5 | 4 of 9 | 1.05% | 49% |
| A core of 13 with spare seats of its own | 11; 7 | 6 of 13 | 0.05% | 3.2% |
| **A majority of a core of 9, and two kinds of witness set** | **9; 5** | 5 of 9 | 0.08% | **4.8%** |
| The same, if all groups share [seven disjoint cores](placing-spare-seats.md#disjoint-cores) | 9; 5 | 5 of 9 | 0.08% | 0.5% |

No rule with reads of five can do better than a majority: a write must meet every five of the nine. With reads of six, a write could do with four of the core. But then a dead writer's narrow offer,
which five members can fill in, and a later wide write need have no member in common. That would take a new rule for the settler, so it was dropped on paper.

The rules, at 16+4+8:

1. A wide record counts as a 16+12 record does: 17 firm holders, or 18 in one round. **Five of them must be in the core.** There are no bare headers: the core's seats get real fragments.
2. A narrow record is unchanged, and needs six of the core. When too few of those are fit, the writer makes the record wide, even in mid-flight.
3. A witness set is five of the core that have caught up, which is what a read asked already. Or it is four of the core and twelve in all. Each count is one more after restarts.
   Without the second kind, four dead servers and a power cut would stop a group that survives them with no spare seats.
4. Fences, facts and the proof of an epoch need a majority of the core too. A lock's settling needs both five of the core and thirteen in all.
5. **An offer goes to a twelfth seat outside the core only once five of the core have taken it.** Any 16 takers then include a majority of the core, as they always did, so the settler needs no new rule.

Rule 5 replaced two worse ideas. A threshold in the core for fills would leave records that can be neither filled in nor ruled out. Staging every write whose core is short would cost a second round in one group of twelve.

## Where fragments go

The first guess was to rotate the columns over all 28 seats, and to prefer data columns. Then the twelve parity columns could cover the whole core, and a healthy record would have only four of its seats.
So **the first twenty seats have exactly a 16+4 record's columns, and the spare seats have further parities.** A healthy write sends the same bytes to the same seats as with no spare seats, and a reader's guess is right.
New groups are ordered so that each server has its share of first seats. A spare seat's parity is encoded only when it is sent.

A writer leaves a seat out if its server is down or full, or should take twice the group's median and 10 ms more. It calls up a free seat for each member that fails, as many as the quorum lacks when members
are overdue, and one for each outlier that still trails a second after the write has returned. That last was added when a test of full disks healed one fragment: the refusal had come after the return.

A reader asks the best 16 of the first twenty. If some have no fragment, it fetches that many others once, and decodes them all from the same sources. The older code decoded each by itself, and so fetched j fragments for each of j.

## Healing by count

A seat with no fragment keeps the mark, so that it frees what the record covers, but is *excused* from healing. One holder's log excuses it, [unless the holders have restarted](absent-holders.md#no-polls-on-a-return). After any other mark it polls the group, and is excused if it counts twenty holders.
Otherwise the earliest free seats with room heal, with no new epoch. A seat that loses a fragment counts again.

A compaction still goes to all 28 seats, because its proof needs every member to hold it. The spare seats free their fragments at the mark. The model shows that a count must then never excuse a first seat: it would count fragments that are about to go.

## What was measured

One cluster of real processes had both codes, in two directories: 64 servers, 8 mounts and 64 ranks on **four cores** of a shared machine, with disks in memory and no link-time optimisation. Calls were synchronous, of 1 MiB.

Here each server's link was capped at 20 Mbit/s, and the file had 768 MiB. Times are over the time at the sum of the links' speeds, which is 6 to 8 s. Each figure is one run. The first of two had an earlier rule for announcing.

| servers | 16+4: checkpoint | 16+4+8: checkpoint | longest call, s | fragments left to healing, of over 15,000 | its restart |
|---|--:|--:|--:|--:|--:|
| even | 1.18; 1.31 | 1.23; 1.21 | 2.5; 2.1 | 0; 0 | 1.32; 1.31 (16+4: 1.24; 1.22) |
| spread over a factor of 3 | | 1.32 | 2.1 | 0 | 1.38 |
| a quarter at a third | unfinished at 3.25 | 1.34; 1.32 | 3.3; 4.7 | 0; 0 | 1.39 |
| eight at a tenth | unfinished at 3.46 | 1.42; 1.51 | 2.6; 2.7 | 0; 1 | 1.46; 1.45 |
| eight killed | | 1.19; 1.15 | 2.4; 2.0 | 10; 7 | 2.00, beside the rebuild |

So eight slow servers cost 1.15 and 1.25 times the even cluster, where the aim is 1.15. Each rank writes only 12 MiB, so much of a run goes to finding out who is slow.
In a restart the servers' links carried 1.12 bytes for each byte of the file on the even cluster, with either code, and 1.19 beside slow servers. That includes TCP's share.
Counted at the servers, the simulated tests fetch at most 1.1.

### The throwaway's 40%

With no caps, the four cores are the limit. Each of the throwaway's habits was put back by itself, with the switches in `spare-seats.patch`. Times are for 1,280 MiB, in turn with 16+4 on the same cluster.

| | 16+4, s | 16+4+8, s | ratio of the sums | what grew |
|---|---|---|--:|---|
| As built | 4.8; 4.9; 4.0; 5.2 | 4.1; 4.3; 6.6; 4.5 | 1.03 | |
| Every holder tells every unfilled seat | 3.4; 3.8; 4.2 | 5.7; 5.4; 5.2 | **1.43** | The servers' CPU by two thirds. The slowest 1% of calls doubled. |
| Always the twenty fastest seats | 3.9; 3.8; 3.8 | 6.2; 5.6; 4.6 | **1.43** | The servers' CPU by two fifths. The slowest 1% took 2.3 times as long. |
| All twelve parities are encoded, one at a time | 3.1; 4.6; 3.9 | 4.3; 4.8; 5.1 | 1.22 | The mounts' CPU by half |

Either of the middle two is enough to explain it. The first sends 160 log entries for each record. Why the second costs so much was not traced, and here it includes rule 5's waits, which the throwaway did not have.
One build's runs differ by a quarter on this machine, so **these figures cannot show that an even cluster is within 1.05.** Calls of 8 KiB wrote in 6.3 s against 6.1, and read in 5.3 against 3.9, as sums of three runs that each varied twofold.
A simulated test shows that they ask the same number of servers. It first ran at 8+3+4, where a read asked nine and not eight: with M + S = K - 1, a read beside untrusted clocks needs one more member.

A later release build ran both codes in turn on 32 uncapped servers, with 16 ranks on one mount and three cores. Synchronous calls of 1 MiB took 2.19, 2.33 and 2.23 s against 2.09, 2.68 and 2.10 with no spare seats, and calls of 8 KiB 4.68, 4.88 and 5.32 against 5.16, 4.98 and 5.56.
Every run of a size sent the same number of fragments, 12,640 or 55,395, and the same bytes.

At first the record's salt picked the holder that announces it, to spread the work. That made 160 streams of news in each group, with about one record in each message. Seven pairs of runs were 1.17 times slower than 16+4, and the profile showed the logs' readers.
Now the first holder announces, and each server is the first seat of about one group.

## What was checked

The [model](../testing/model/README.md#spare-seats) passes five exhaustive searches and eight sets of random walks, and each of nine weaker rules fails. One simulator seed in twenty has spare seats, and four sabotage switches have scenes in `testing/sim/src/scenarios/spare_seats.rs`.
`crates/node/tests/service/spare_seats.rs` counts fragments, healing and bytes fetched.

The number of voters goes by a code's parity, and at first counted the spare seats: all fifteen servers of a test voted.

## What is left

Later entries say [how many spare seats a cluster gets and who sits in them](placing-spare-seats.md), and [what happens while a holder is down](absent-holders.md).

- Only read-ahead [learns the holders ahead](known-holders.md). A record that went around a server costs other reads a round trip or more, and a small read of its missing column fetches k blocks.
- Each seat follows every other's log, so an idle group of 28 costs about twice the messages of one of 20.
- A compaction sends 28 fragments and keeps 20.
- Slow disks, lost packets, separate machines and guests were not measured.
