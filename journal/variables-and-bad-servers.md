# PnetCDF, four bad servers and capped links

Three goals had never been measured in full on the one-round design. **Each holds in one case and is missed in another, and no miss was fixed.**

All figures are of `5d9c929e`, with trusted clocks and no link-time optimisation, on otherwise idle virtual machines of 32 EPYC cores and one disk.
Unless stated, there are 64 servers at 16+4, and 64 mounts with one rank each. Cells have three runs, and the conditions ran in turn. Every file behind these tables was read back, and no byte was wrong.

## PnetCDF

The goal is 0.7 of the slab rate. `bench/variables.c` writes 30 variables of 77 MiB through ROMIO, with every rank an aggregator. It reads them back through the same mounts.
The rows ran in this order on one cluster. The first is what `bench/score.py stripeline variables --seconds 3` does.

| MiB/s written | uncapped | of slabs | links of 100 Mbit/s | of slabs |
|---|---|--:|---|--:|
| one `ncmpi_wait_all`, as the cluster's first job | 779; 1,013; 993 | 0.79 | 469; 445; 439 | 0.87 |
| slabs, in calls of 1 MiB | 1,381; 1,256; 1,093 | | 509; 531; 513 | |
| one `ncmpi_wait_all` | 1,258; 1,203; 1,211 | 0.96 | 456; 441; 449 | 0.87 |
| a call for each variable | 308; 437; 747 | **0.35** | 211; 225; 209 | **0.41** |
| one wait, with `cb_buffer_size` of 64 MiB | 310; 358; 326 | 0.26 | 467; 474; 467 | 0.91 |

**The last two uncapped rows probably measure the disk.** Two later variants on that cluster, with idle-priority ranks and with 16 aggregators, ranged from 236 to 1,043.
On another such machine, beside a build, `fio` wrote 3 GiB ten times in a row at 843, 1,142, 573, 333, 293, 358, 1,096, 1,081, 921 and 393 MiB/s. Each row should have had its own cluster.
On capped links the larger buffer also read faster, at 518 to 529 MiB/s against 450 to 467. The manual does not recommend it, because the uncapped row is unexplained.

**A wrong guess:** that a call for each variable would meet locks, data sieving or small writes. In a trace of four ranks, ROMIO takes no lock and reads nothing. Each aggregator makes one `pwrite` of 1.2 MiB for each variable.

The likely cause is the barrier after each variable. On capped links a rank spent 5.2 of the 10.9 s in `pwrite`, against 3.7 of 5.1 s with one wait.
A variable covers only 19 chunks, or 5 after the file's first GiB, so it loads the servers unevenly, and all ranks wait for the busiest link.
With groups drawn at random, the busiest links of the 30 variables add up to 8.3 s, where an even load takes 3.8 s. No hint changes which bytes a call covers. Smaller chunks should help, and were not tried.

## Three slow servers and a dead one

The goal is that no row takes 1.3 times as long. `bench/score.py stripeline --seconds 3 --faults` caps three links at 20 Mbit/s, about a tenth of what each carries in the row `1MiB`.
The host took 13% of the cores' time during the first run with faults, and 6% during the second healthy one.

| MiB/s written | healthy | with faults | time, by the medians |
|---|---|---|--:|
| `1MiB` | 1,475; 1,051; 1,116 | 182; 1,034; 258 | **4.3** |
| `overwrite` | 1,316; 1,097; 1,186 | 702; 241; 214 | **4.9** |
| `64KiB` | 277; 177; 268 | 154; 263; 258 | 1.04 |
| `strided` | 217; 143; 227 | 104; 206; 210 | 1.05 |
| `packed` | 535; 353; 473 | 146; 440; 337 | **1.4** |
| `8KiB` | 53; 42; 46 | 32; 47; 49 | 0.97 |
| `alone-8KiB` | 5.4; 5.1; 5.4 | 5.0; 5.8; 5.6 | 0.96 |
| `buffered-alone` | 108; 71; 101 | 90; 86; 83 | 1.18 |
| `disjoint-8KiB` | 924; 1,203; 1,194 | 478; 589; 421 | **2.5** |

### Why one row varies fivefold

A write needs 17 of its 20 members, so a group with all four bad servers must wait for a slow one. By arithmetic, one of 64 groups has all four in about two clusters of five.
`--overlap` now chooses the servers so that the worst-hit group has three or four. Each cluster below wrote 2 GiB in calls of 1 MiB, once healthy and then twice with faults. Only this shape was tried.

| | at most three in a group | four in a group |
|---|---|---|
| healthy, s | 1.63; 1.95; 2.07 | 1.75; 1.87; 2.06 |
| with faults, s | 1.92; 2.07; 2.42 | 7.20; 7.11; 7.04 |
| over the healthy time | 1.18; 1.06; 1.17 | **4.1; 3.8; 3.4** |
| its median rank, s | 1.63; 1.67; 1.95 | 1.70; 1.65; 1.86 |
| its longest call, s | 0.18; 0.21; 0.28 | 2.6; 1.9; 1.8 |
| MiB that each slow link carried | 4.6; 4.9; 5.8 | 17.0; 16.7; 16.7 |
| the next checkpoint, s | 1.94; 1.98; 2.35 | 7.06; 7.10; 6.88 |
| the scoreboard's `1MiB`, on other clusters, MiB/s | 1,186; 976; 864 | 197; 215; 191 |

The next checkpoint is as slow, so the time does not go on finding the bad servers.

**The links do not force this miss.** One group gets 32 MiB of the file, and needs 2 MiB from the three slow servers together, which is under a second of one link.
Yet they carried 50 MiB, and were full throughout. So the needed fragments queue behind traffic that no write is waiting for.

The suspect is the [pause between deferred fragments](stragglers.md), which was tuned for 32 mounts and 50 Mbit/s. It lasts 1 s at most, and 64 mounts that each send 64 KiB a second offer 4 MiB/s to a link of 2.4.
Longer pauses are the first thing to try. Our one run of them failed from a mistake in its script, and gave no figures. They would leave more to healing, and be slower to notice that a server has recovered.

## Capped links and scaling

The goals are 70% of raw for writes, 85% for reads, and 3.6 times the bandwidth from 16 to 64 servers. Links have 100 Mbit/s.
The first two rows are from `bench/run scaling`, with 512 ranks on 32 mounts. The last is the scoreboard's `1MiB` with `--mbit 100`, which lasts only 3 s.

| | write, MiB/s | of raw | read, MiB/s | of raw |
|---|---|--:|---|--:|
| 64 servers, 8+2 | 575; 580; 580 | 76% | 679; 681; 676 | 89% |
| 16 servers, 8+2 | 142; 128; 116 | **67%** | 146; 148; 148 | **78%** |
| 64 servers, 16+4, 64 ranks | 509; 531; 513 | **67%** | 572; 586; 596 | **77%** |

Writes rise 4.5 times and reads 4.6, but more than four only means that 16 servers did badly. Had those reached their ceiling, the rises would be 3.8 and 3.56.
[Earlier](earlier-measurements.md), 16 servers read as slowly, but wrote 143 and 146 MiB/s. **So their writes seem to have become slower.**

One run of 16 servers, with a slightly older build on a busy machine, counted the bytes. Calls took up to 8 s, because 512 ranks share so few links.
The restart fetched 1.16 times the file, probably as hedges, and the links dropped 64,000 packets. The write sent only 2% more than its fragments, but its opens took 2.3 of its 14.9 s. The last row was not traced.
