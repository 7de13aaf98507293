# Streams that keep their bytes

## The problem

A [stream](write-behind.md) accepted a write only at its frontier, and any read of its claims ended it. The libraries that ocean models use do not write like that. By `strace`:

| Program | What it does |
|---|---|
| `nccopy`, `ncks`: classic netCDF | Before each write of 8 KiB it reads the block after the next, which lies past the end of the file. |
| A model that fills its variables first | It writes every byte twice: all of the file (classic), or a variable at a time in other sizes (netCDF-4). |
| h5py, a tile at a time | It reads 64 KiB, changes some rows, writes it back, and skips 464 bytes. The next tile does the same at other offsets. |
| Fortran direct access, several tiles in one process | It writes every second row, and then the rows between. |

We had expected rewrites to be `nccopy`'s trouble. It makes almost none: its trouble is the read past the end.

## What it gains

Twelve servers with their disks in memory, two mounts and the program shared three cores of a very busy machine. "Before" is a release build of `dc0af531`, with a simulation running beside it, and "now" a development build. Clocks were trusted. Each figure is one run, so trust the counts.
Each file was compared with the local one through the other mount.

| Program | Local, s | Before: s; servers' writes; reads | Now |
|---|--:|--:|--:|
| `nccopy`, 24 MiB | 0.10 | 29.0; 15,885; 13,296 | 0.83; 261; 61 |
| `ncks`, 15 MiB | 0.12 | 19.2; 9,865; 8,200 | 0.53; 140; 36 |
| Filled classic netCDF, 60 MiB | 0.13 | 99.2; 77,385; 33,236 | 2.09; 335; 58 |
| Filled netCDF-4, 60 MiB | 0.11 | 4.66; 6,785; 0 | 0.40; 555; 0 |
| h5py, one process, 24 MiB in 2×2 tiles | 0.30 | 11.2; 9,025; 10,899 | 0.61; 185; 24 |
| 7,200 rows of four tiles, one process | 0.05 | 13.4; 36,000; 0 | 1.02; 1,895; 0 |

The local times are mostly the programs' start, so larger files would show larger ratios. Untrusted clocks, `stripeline run` and separate machines were not timed.

## Decisions

The rules are in `stream.cc` and `rerun.cc`. Names in brackets are configurations that fail without the rule, less the prefix `claims-`.

### The bytes wait in memory

| Option | Verdict |
|---|---|
| A claim that stays open over its flushes, so that flushed bytes can be rewritten | Not built. The flushes could take versions just beneath the claim, and its release would reveal them. That has no limit on size. But a death would lose all since the last sync, a rerun's release would reveal old bytes in place of a hole, and a large file would hold thousands of claims. |
| A new claim over the writer's own flushed bytes | Wrong. Another node's `sync FILE` may have vouched for them meanwhile, unknown to the writer. |
| Every stream keeps its bytes | A checkpoint would pay a copy, and send nothing until it had written 128 MiB. |
| **A stream keeps its latest bytes, once its descriptor has come back to some** | Chosen. A byte is still flushed once, so the servers' rules are unchanged. |

A node's streams keep a quarter of their memory at most, so that a checkpoint beside them still has room.

A call often begins in stored bytes and ends in kept ones. At the servers it would end the stream, and the next stream would have the same seam. No call is atomic, so it is made in two parts. With that, and the rule for slivers below, h5py fell from 10.5 s to 2.4.

### Reads

While a claim stands, nobody else can store its bytes, so the holder's copy is the newest (`stream-kept-without-session`). A machine that may be frozen cannot know that it stands. It copies the bytes, and then asks the servers whether its claim is still on top (`stream-kept-unconfirmed`).

A read past the frontier must also know whether the file ends there, and a rival may write far beyond any claim.

| Option | Verdict |
|---|---|
| A survey for each such read, which recalls nothing | Used where clocks are not trusted. It is a round trip for each 8 KiB. |
| The watch on the end that mappings use | It is told after the record is stored. A third node could read the new bytes, and the holder then still find the old end. |
| The metadata service's knowledge of a lone writer | A writer whose lease has lapsed is unknown to it, and reads may not depend on it. |
| **A lease on the end that is recalled first, like read-ahead's** | Chosen. Any record past the frontier recalls it, the holder's own too (`stream-kept-stale-end`). It is useless beside another's claim past the end (`stream-kept-blind-end`). |

The holder's own claims recall that lease, which costs a survey for each chunk. A holder reads its unwritten bytes as zeros, so members no longer grant bytes that must give `EIO` because a write to them was in doubt.

### Gaps

When this was built, a rerun took a hole for proof that the claims behind it have no write, which rested on "a stream leaves no gap".

| Option | Verdict |
|---|---|
| Store zeros in the gaps | Sparse files would lose their holes, and a lost gap would follow stored zeros, where no rerun looks. |
| Release a gap with its block | A rerun then zeroes lost writes behind it. |
| **Release gaps last, once every flush of the stream has landed** | Chosen. The [present rule](claims.md#a-rerun-over-lost-claims) for reruns would allow any order. |

A rank that interleaves with others also skips bytes, and its claims would only be in their way. So a descriptor may skip only once it has filled an earlier gap, or if it rereads and its gaps are slivers.

## What went wrong

- The simulated tests passed while a real mount lost its stream after every 256 reads. The mount then asks to be exempt from its read gate, and measured the file for that. The filling model took 22 s with that, and 2.1 s without.
- Read-ahead measures the file too. So a keeper's reads of stored bytes go around it.

## What is missing

- **A program that comes back after more than 128 MiB or five seconds** overwrites synchronously. A classic netCDF file that is filled whole and is larger than that gains only in its first pass.
- **The first field of a tiled writer** is synchronous, since nothing has shown yet that it fills its gaps.
- **A keeper's reads pass the read gate one by one.** The mount could exempt the file under the stream's own lease on the end.
- Ranks on one node do not share a stream. The first to close would end it with all the others' rows still missing.

## Packs were not built

Ranks on several nodes that interleave short records, as in MITgcm's `globalFiles`, h5py's independent writes and ior-hard, gain nothing here. They need a claim of many extents, and a record that carries many.
The [header](record-header.md) has room for both, but the index, the resolver, freeing, healing, compaction and `fsck` all take a record to have one range. No model or code was written.

Two findings here bear on them. A rerun needs an order among a pack's extents, as it does among gaps: those that took no write must be released last. And a pack's holder must forecast exactly its own extents, because a claim on a neighbour's bytes costs that neighbour a second round.
