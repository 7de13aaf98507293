# Strided reads

## Under `stripeline run`

A guest has no leases, so it cannot read ahead, and each call also asks the mount for a capability. The library left only long sequential runs to the mount, and only while the file had at most eight descriptors there.
So strided reads, and sequential ones by many ranks, were far slower than without it.

| Option | Verdict |
|---|---|
| Read-ahead in the guest | It would need watches, and a thread that answers recalls while the program is stopped. |
| Leave every read under 1 MiB to the mount | Fastest here: scattered reads of 64 KiB took 1.15 s through the mount and 1.73 s around it. But one mount then serves all of a node's ranks even where it cannot read ahead, and that was measured only on three cores. |
| Leave runs to the mount: sequential or evenly spaced, from the fifth call | Built first, and measured below. |
| **Leave every read under 1 MiB to the mount after all, and under 4 MiB while it has room to read ahead** | Kept (`bypass/src/short_reads.rs`), because `run` must never be the slower way. `--direct-reads` is for the node whose mount is the limit. |

The C API's single reads follow the same rule, and were not timed. Seconds, for two runs each, with trusted clocks and no read cache. Twelve servers at 8+2, the mount and the readers shared three cores, and every byte was checked.

| | through the mount | `run`, before | `run`, now |
|---|---|---|---|
| 47,008-byte records, 16 ranks of 64, 75 MiB | 0.17; 0.17 | 1.04; 1.07 | 0.32; 0.32 |
| the same, one rank of 8, 38 MiB | 0.26; 0.24 | 1.18; 1.24 | 0.34; 0.33 |
| 256 KiB records, 4 ranks of 8, 300 MiB | 0.31; 0.31 | 1.02; 1.04 | 0.46; 0.43 |
| 1 MiB records, likewise | 0.27; 0.25 | 0.40; 0.45 | 0.41; 0.43 |
| slabs in 64 KiB calls, 16 ranks, 96 MiB | 0.19; 0.20 | 1.25; 1.26 | 0.41; 0.36 |

**So `run` is still 0.1 to 0.2 s behind.** That hardly grows with the bytes, so it is probably each process's start and first direct calls, which dial every server. To send short reads to the mount from the first would remove it.
Many tests of the direct path read 40 to 100 kB at a time, and would need larger calls first.

That was then done. Two runs each, in seconds, of 128 MiB on 28 servers at 16+4+8 with trusted clocks, while a compiler shared the four cores:

| | through the mount | `run`, from the fifth call | `run`, now |
|---|---|---|---|
| 47,008-byte records, 16 ranks of 16 | 0.81; 1.04 | 1.00; 1.12 | 0.72; 0.85 |
| slabs in 64 KiB calls, 16 ranks | 0.53; 0.69 | 0.81; 0.75 | 0.49; 0.51 |
| the same in 8 KiB calls | 0.81; 0.79 | 0.95; 0.89 | 1.01; 0.78 |
| the same in 1 MiB calls | 0.61; 0.48 | 0.63; 0.52 | 0.59; 0.49 |
| 8 ranks in 1 MiB calls | 0.51; 0.37 | 0.64; 0.40 | 0.39; 0.35 |

The calls of 8 KiB take one path in all three columns, so they show the noise.

## Lists: not built

Interleaved records of 47,008 bytes read at 570 MiB/s with 16 ranks on the mount, and at 155 to 180 with one rank of four. Slabs read at 430 to 930 in the same sitting. [Bands](small-reads.md#bands-by-themselves) explain the first figure.
A lone rank makes one lookup for each record, at 0.6 to 0.75 CPU-ms in all.

- A list for each chunk helps only while the stride is shorter than the chunk. With 512 ranks it is 24 MB, so a list must span chunks, and go to each *server*, as a batch of ordinary lookups.
- To look up the hull and send only the wanted bytes is simpler. But every member would scan and send the headers of all the other ranks' records.

With the read cache, gaps of up to 16 KiB are fetched with the records, so short strides need no list.
