# The index: a mirrored copy-on-write tree

## The problem

The tables were in redb, and again in a sequential row log from which redb's file could be rebuilt. A million fragments took 565 MiB and 394 MiB of those. redb checks its tree of checksums only all at once, so each start read the whole
index ([E3](bugs/E3-file-level-backup.md), [A20](bugs/A20-restart-reads-the-index.md)): about 100 GiB for a server with 10 TB.

## What was built

One B+ tree holds all tables, on servers and voters. Each checkpoint merges its sorted changes into it in one pass, and writes the changed nodes to free pages.

- **A link has its node's checksum.** A rotten, stale or foreign page therefore fails when it is used, and a start reads only the root.
- **Every page is in two files,** which kept the names `index` and `rows`. A read falls back to the second, and a background pass repairs the first. Before, a bad page stopped the engine for a rebuild.
- **Each inner node has a page of parity over its children.** The row log survived a bad sector even with the index lost, and this keeps that promise. It is updated from the children that changed.
- **A row is stored as the bytes in which it differs from the one before.** A record's row no longer repeats its key, and a mark in the header log names its record instead of copying the header.
- **The files shrink in place,** by moving late nodes to early pages. So they need no room for a draft.

## Options

Only the first was built. The others were rejected by reasoning.

| option | why, or why not |
|---|---|
| Our own copy-on-write tree | One descent for a lookup. A delete gives its room back at the next checkpoint. |
| Immutable sorted runs that are merged by size | They write less for scattered keys. But the store and the service use many tables as queues, and each look at a queue's head would cross the tombstones of every run. A merge needs room, just when a full disk must delete. |
| A typed index for records alone, with redb for the rest | Two indexes, each with its own rules for damage. Voters would still read all of theirs at each start. |
| redb, with a checksum for each page that covers its commit | Its parents do not say which commit a child belongs to. |
| fjall, RocksDB | They use their own threads and files, so the simulator could not run them. |
| LZ4 for pages | The size of a page is known only afterwards, so pages cannot be filled exactly. A match costs three bytes, and most equal runs here are not much longer. |
| Parity over fixed groups of pages, updated in place | A crash leaves it stale, and a rotten free page poisons it. |

## Measurements

`store/src/shard/measure.rs` stores and marks the records of checkpoints of 512 ranks in unaligned 1 MiB calls at 16+4, on a real disk with no network. Fragments are cut to 64 bytes, which saves perhaps 3 bytes in each file.
One run, in a release build without link-time optimisation, on a busy machine. Each start follows a clean stop, with the files in the kernel's cache.

| fragments | CPU for each | bytes for each, in each of the two files | peak memory | a start takes | and reads |
|--:|--:|--:|--:|--:|--:|
| 5 million | 32.8 µs | 75 | 226 MiB | 68 ms | 0.6 MiB |
| 10 million | 33.2 µs | 75 | 228 MiB | 65 ms | 1.1 MiB |
| 15 million | 32.4 µs | 75 | 228 MiB | 122 ms | 1.4 MiB |
| 20 million | 33.4 µs | 75 | 232 MiB | 87 ms | 1.4 MiB |

Interleaved calls of 47,008 bytes take 30 µs and 67 bytes in each file, at a million fragments. What a start reads stops growing at 256 segments.

By extrapolation, 30 TB are 570 million fragments and twice 40 GiB of index. A start reads as little, but lists a directory of 450,000 segments about ten times, which will take seconds. The cache stays at 128 MiB.

Two goals were missed:

- **Both files together take 150 bytes for a fragment,** where the goal was 100 and the old files took about 1,000. A fragment still has three rows, for its record, its mark and its blob, and a share of its chunk's.
- **A fragment still takes some 25 table operations,** where the goal was one. In a profile, changes to the memtable take 30% of the CPU, checkpoints 24%, and reads of rows 15%. Fewer operations need typed entries in the log, which
  the store's own rules would replay. That was not built.

| tried by itself, at a million fragments | slabs | interleaved |
|---|--:|--:|
| as above | 32.5 µs | 30.4 µs |
| [a hash table of recent rows](index-hot-rows.patch) before the memtables, and cheaper copies of keys | 33.6 µs | 28.0 µs |

So the repeated reads of one row, which make up most of the count, cost little. Only the copies of keys were kept.

A write or a lookup first brings its file's, its chunk's and its records' nodes into memory, outside the server's locks (`engine/src/prefetch.rs`). Its gain was not measured. Sizes, cuts, marks, background work and voters still read a missing node under the lock.

## What we got wrong

- We first held no room for the index at all, and shrank it only when its rows had. But the files grow by every checkpoint while a backup pins a snapshot, and a voter's small disk filled with free pages that the log could not use.
  They now also shrink when the disk is short. And the ballast covers a checkpoint that copies every page, up to 2 GiB.

## What changed for damage

Damage to both files is found when the page is used or scrubbed, and not at the start. The engine then stops, and its next opening checks everything and refuses, as it did before.
Likewise a start checks only the last 256 segments for missing blobs, and the others while it runs.

## The allocator and the cache of pages

The long test of a million records allows a server 256 MiB. At `71d2526e` one peaked at 330 and 305 MiB in two runs, during the delete. Cached pages of the index had piled up in mimalloc's heaps, of which each thread has its own.
Blocks of 4 KiB and more now come from the C library's one heap, where the bound was 64 KiB. The peak was then 219 MiB, in one run.

In three pairs of runs on a busy machine, that cost 1 to 9% more CPU at `8KiB`, between 4% less and 9% more at `strided`, and nothing at `1MiB`. Giving only the index's pages to the C library was not tried.
