# Narrow records

## The problem

At 16+4 a write of 8 KiB costs a message and an index entry on twenty servers, of which seven get a byte. [small-records.md](small-records.md) found that the cost goes by messages.

## The designs

| design | servers for 8 KiB; for 47,008 bytes | verdict |
|---|---|---|
| Send a record only to its own columns and the parity | 7; 16 or 17 | In the model as `narrow-*`, and not built. It spares interleaved records almost nothing, and the other seats still store each header, which every holder sends them. |
| A subset for each file or chunk | 9; 9 | Not built. A join or a size would need a witness set in every subset. |
| A fixed **core** for each group: its first 2m + 1 seats | 9; 9 | Built. A join or a size needs as few members as before. |

## The rules

1. A small write is an ordinary record with the core's code, such as 5+4. The other seats refuse it, and keep neither its header nor its mark. No stored format changes.
2. Whoever must learn of every complete record takes a witness set from the core: a read, a size, a first round, a join, a fill, a lock's fence and a watch.
   A quorum of either code lacks at most m - 1 seats of the core, so from there both kinds look like 5+4 records.
3. A record is absent only by the word of its own seats.
4. A narrow mark covers no wide record. Readers prefer the narrow one, and compaction frees both.
5. A member of the core runs compaction. Suspicion, `server accept` and the check for frozen servers count in the core too.
6. A narrow offer needs only k + 1 seats of the core to have entered its epoch.

Rule 4 was not the first guess. If the core reclaims a wide record beneath narrow ones, an outer seat can catch up from the core, and then says that it lacks that record with no mark to show for it.
A slow reader then takes a returned write for absent. 60,000 random walks missed this, and the exhaustive search finds it in 11 steps (`long-without-keeping-wide`).

Under rule 4, small writes could never replace a wide record that is lost or in doubt. So a member reports such an overlap, and the writer writes again, wide.
A server also asks for wide records while its narrow ones take more than a sixteenth of its free room. New groups order their members so that each server has its share of core seats.

## What was measured

`bench/score.py` with 64 servers, 64 mounts and `--trust-clocks`, on a quiet virtual machine of 32 cores and one disk, without link-time optimisation. Each cell is written, then read.
The first two columns are one run each, just before and after the merge. The last two are later, and are the range of three runs in turn. `--faults` kills one server and caps three at 20 Mbit/s.

| MiB/s (CPU-s/GiB) | wide | narrow | narrow, later | with `--faults` |
|---|---|---|---|---|
| 64 KiB | 310 (58); 205 (35) | 317 (46); 494 (19) | 295 to 316; 479 to 492 | 276 to 295; 453 to 512 |
| 47,008 bytes, interleaved | 215 (102); 184 (78) | 253 (66); 389 (37) | 209 to 250; 362 to 376 | 226 to 235; 345 to 372 |
| 8 KiB | 46 (464); 98 (118) | 63 (278); 121 (101) | 52 to 59; 99 to 116 | 48 to 50; 83 to 96 |

So a write saves a fifth to two fifths of its CPU, and a restart in the larger calls is twice as fast. **These figures leave out the later compaction,** which wide records of 64 KiB do not need. Such a call also sends 128 KiB in place of 80, which was not tried on capped links.
A file of 458 MiB took 1,184 MiB on 21 servers just after its restart, and 719 some minutes later, with all that the servers keep besides.

In single runs, 16 neighbouring ranks on each node wrote 518 MiB/s, and PnetCDF 777, or 579 with a call for each variable. Calls of 1 MiB wrote about 1,120. A run of `packed` must last 10 s, because its opens take much of a shorter one.

## What stands in the way

The aims were 490, 410 and 88 MiB/s. During these rows the cores are about half busy, and wait for the disk for a quarter of the time. The profile is flat: no function of ours has 1%.

The disk took 1.2 GB/s for 253 MiB/s of interleaved calls, and we guessed that writing the log ahead used up its bandwidth. That was wrong. Two runs each, in MiB/s:

| the log is written ahead of batches up to | interleaved | 8 KiB | 64 KiB |
|---|---|---|---|
| 128 KiB, as it was then | 240; 224 | 53; 54 | 324; 287 |
| 16 KiB | 210; 180 | 43; 39 | 277; 260 |
| never | 201; 206 | 38; 41 | 248; 234 |

So the limit seems to be the syncs of 64 servers on one disk. Separate disks were not measured. At 66 CPU-s/GiB, 32 cores would cap interleaved calls near 500 MiB/s.

## What went wrong

- **A settler outside the core refused to decode a narrow record**, so its readers waited for ever. 172 seeds had missed that. Seed 5029 at 6+2 found it, and so did a test of restores.
- **"Up to one row" made a write of 1 MiB narrow** in a file with large units. There is now a limit of 64 KiB too.
- **Compaction ran during the restart** on 24 busy servers, which then sent 3.5 times the bytes. It now waits for 15 quiet seconds, unless a chunk is urgent or room is short. The short runs above show no gain from that, and a long one was not repeated.

## What was checked

The model has the rules as `core-*`, at m = 2. Four configurations pass exhaustively and seven in random walks, and four that each remove a rule fail. The exhaustive search with a slow reader and rule 4 did not finish in 26 million states.
The scenes are in `testing/sim/src/scenarios/narrow.rs`. About one drawn seed in nine has a code with a core.

## What is left

- **Groups from disk format 9 keep their order.** At 16+4 their busiest server has 12 to 17 seats in cores, or 20 in a cluster of 20, where new groups give it 10 at most. Replacements take no account of cores either: after four, it has 13 at most.
- Beyond the code's tolerance, fewer losses need an operator. Six old or lost disks in one core of 16+4 leave no witness set, where it took seventeen.
- A server that does not trust its clock still has readers ask k members of the wide code.
- Three slow servers and a dead one in the same core make each write there wait twice for a slow one, as they do in a wide group.

## Beside the other features

Real clusters at 6+2 and 16+4 ran `b75c4572`, with two mounts and writes of 1 to 200,000 bytes. One run of each, compared with a copy in memory.

- Every byte was right, and `fsck` found nothing lost, after appends, locks, buffered writes, shared mappings, `stripeline run`, truncates and `fallocate`; and with m servers down, a server's return, a drain, rot, `migrate` and a forced removal.
- After m + 1 servers were removed by force, 38 and 30 of 249 reads gave `EIO`, none gave wrong bytes, and `fsck` named each of those files. Writes of 8 KiB over those ranges made them readable again.

`salvage` and the scrubber were not tried.

## Records whose marks are still on their way

`writes_turn_wide_before_…` failed by one record when an unrelated change shifted its timing: 4,751,360 bytes were narrow, against a limit of 4,740,480. A server counted a narrow record only once it was marked, and writers send marks later, in batches.
It now counts those that await their marks too. The test is unchanged.

The first guess was that the free room, which is measured only at heartbeats, had gone stale. Subtracting the marked records from it gave exactly the same figure.
