# Narrow records

**Built, and not merged.** [narrow-records.patch](narrow-records.patch) applies to `8cafd8bb`. It changes what a witness set is, has not been checked enough for that, and its gain in rate is not shown.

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

Rule 4 was not the first guess. If the core reclaims a wide record beneath narrow ones, an outer seat can catch up from the core, and then says that it lacks that record with no mark to show for it.
A slow reader then takes a returned write for absent. 60,000 random walks missed this, and the exhaustive search finds it in 11 steps (`long-without-keeping-wide`).

Under rule 4, small writes could never replace a wide record that is lost or in doubt. So a member reports such an overlap, and the writer writes again, wide.
A server also asks for wide records while its narrow ones take more than a quarter of its free room. New groups order their members so that each server has its share of core seats.

## What was measured

Both runs had `--trust-clocks` on every node. Each cell is written, then read.

On 8 cores of a busy machine, with 24 servers and 16 ranks, one run each of one binary, from before the new index:

| | wide: MiB/s | narrow | wide: CPU-s/GiB | narrow |
|---|---|---|---|---|
| 64 KiB | 94; 329 | 73; 338 | 76; 21 | 52; 13 |
| 47,008 bytes, interleaved | 75; 114 | 78; 130 | 97; 66 | 66; 37 |
| 8 KiB | 18; 107 | 14; 109 | 403; 68 | 353; 60 |

On a virtual machine of 32 cores, with 64 servers and 64 ranks, in turn. The narrow build also had [names-without-polls.patch](names-without-polls.patch). **The host was short of cores in all but the last run**, so these compare nothing:

| MiB/s | seconds waited for a core | 1 MiB | 64 KiB | 47,008 bytes | 8 KiB |
|---|--:|---|---|---|---|
| wide | 198 | 644; 692 | 108; 111 | 92; 108 | 32; 30 |
| narrow | 387 | 592; 661 | 86; 186 | 94; 202 | 15; 41 |
| wide | 297 | 528; 627 | 104; 119 | 55; 75 | 10; 33 |
| narrow | 286 | 554; 466 | 122; 229 | 83; 139 | 17; 38 |
| wide | 115 | 618; 580 | 135; 138 | 106; 186 | 33; 97 |
| narrow | 2 | 1,173; 1,853 | 229; 548 | 225; 404 | 45; 103 |

Nine messages in place of twenty saved an eighth to a third of a write's CPU, and not half. A guess is that each server still commits about as often, with fewer records each time. No profile was taken.

## What was checked

The model has the rules as `core-*`, at m = 2. Four configurations pass exhaustively and seven in random walks, and four that each remove a rule fail. The exhaustive search with a slow reader and rule 4 did not finish in 26 million states.
Before the patch was moved onto the new index, leases and widths, 100 simulator seeds passed at 8+2, 60 at 6+2 and 12 at 16+4.

## What is left

- A comparison on a quiet machine. It must count the compaction, which wide records of 64 KiB do not need, and capped links: such a call sends 128 KiB in place of 80. The limit may belong at 20 KiB, below which a narrow record takes no more room.
- The patch's four scenes, its sabotage and its unit test compile, and have never run. Nor have the existing tests, of which some count fragments at wide codes.
- The request for wide records on a filling disk, and the order of members, have no test. Older groups keep their order, and a replacement takes no account of cores.
- A server that does not trust its clock still has readers ask k members.
- ARCHITECTURE.md and SEMANTICS.md do not describe it.
