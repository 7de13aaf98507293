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

## What we got wrong

- We first held no room for the index at all, and shrank it only when its rows had. But the files grow by every checkpoint while a backup pins a snapshot, and a voter's small disk filled with free pages that the log could not use.
  They now also shrink when the disk is short. And the ballast covers a checkpoint that copies every page, up to 2 GiB.

## What changed for damage

Damage to both files is found when the page is used or scrubbed, and not at the start. The engine then stops, and its next opening checks everything and refuses, as it did before.
Likewise a start checks only the last 256 segments for missing blobs, and the others while it runs.
