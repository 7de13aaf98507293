# The scoreboard, with write-behind and the read cache as defaults

No row may be over 5% slower than at `651906b3`. [Short runs](where-the-time-goes-4d9ec8f6.md#the-scoreboard-beside-651906b3) had left three rows of `names`, and the CPU of large reads, in doubt.
Builds ran in turn on virtual machines of 32 cores. In [the results](../bench/results/scoreboard.jsonl), `host_wait_s` is the CPU time that the host withheld from a batch of rows. Every byte that Stripeline read was right.

## `33d643ab` over `651906b3`

Medians of three runs, on a quiet host. Data: rate of writes; of reads; CPU of each. Names: made; listed; read; examined again; removed.

| row | clocks | ratios |
|---|---|---|
| `1MiB` | trusted | 1.17; 1.24; 0.93; 1.02 |
| `16MiB` | trusted | 0.85; 1.00; 1.51; 1.02 |
| `overwrite` | trusted | 1.58; 1.27; 0.77; 0.95 |
| `64KiB` | trusted | 5.91; 3.98; 0.19; 0.55 |
| `names` | trusted | 1.02; 1.13; 0.95; 1.12; 1.27 |
| `strided` | trusted | 1.11; 1.07; 0.87; 0.93 |
| `packed` | trusted | 1.17; 1.02; 0.65; 0.77 |
| `8KiB` | trusted | 23.92; 12.56; 0.04; 0.15 |
| `buffered-8KiB` | trusted | 1.11; 0.89; 0.92; 0.87 |
| `buffered-strided` | trusted | 1.01; 1.02; 0.92; 0.90 |
| `alone-1MiB` | trusted | 4.27; 1.34; 0.42; 0.83 |
| `alone-8KiB` | trusted | 23.73; 1.93; 0.03; 0.43 |
| `buffered-alone` | trusted | 1.18; 1.28; 0.91; 0.89 |
| `names-alone` | trusted | 0.94; 1.13; 1.28; 1.25; 1.10 |
| `1MiB` | untrusted | 1.60; 1.63; 0.66; 0.79 |
| `8KiB` | untrusted | 22.27; 2.19; 0.05; 0.58 |
| `strided` | untrusted | 1.08; 1.10; 0.89; 0.97 |
| `alone-8KiB` | untrusted | 21.57; 1.10; 0.03; 0.84 |
| `names` | untrusted | 1.08; 1.14; 1.10; 1.00; 1.10 |
| `names-alone` | untrusted | 0.96; 0.96; 1.03; 0.98; 1.01 |

The doubts seem to have been noise. Reads in `names` are at 0.95 here, with overlapping ranges, but in four runs of 4 s on a busier host (`33d643ab-4s`), every median of `names` was higher than before. Three other figures needed a second look.

**`16MiB`** ran at about 450 or 1,500 MiB/s on either build. The virtual disk probably slows down after several GiB. At 1.5 s, the old build wrote 2,030; 1,530; 1,572; 1,359; 1,432; 1,503, and the new one 1,889; 1,655; 1,643; 1,383; 1,498; 1,424.
The rate is the same, but **it takes 12% more CPU** (9.7 against 8.7 CPU-s/GiB), in every pair. That was not traced.

**`names-alone`** made files 6% more slowly. `bench/single_calls.py` keeps both clusters up and alternates every 25 calls, and does not confirm it. Medians in µs, old and new, in three runs:

| | | | |
|---|---|---|---|
| make a small file | 9,527; 8,995 | 11,155; 11,055 | 9,655; 9,247 |
| `stat` it elsewhere | 815; 697 | 1,017; 905 | 809; 715 |
| read it | 3,029; 2,382 | 3,527; 3,092 | 2,830; 2,189 |
| `stat` it again | 237; 145 | 317; 160 | 258; 137 |
| remove it | 3,032; 2,922 | 4,077; 3,964 | 3,120; 3,022 |
| write 8 KiB with `O_SYNC` | 3,063; 3,059 | 3,775; 3,857 | 3,316; 3,091 |
| write 1 MiB with `O_SYNC` | 7,362; 7,310 | 8,659; 8,895 | 7,555; 7,709 |

**Reads of `buffered-8KiB` really were slower,** and so were those of `8KiB` on `--synchronous` mounts. These files are under 256 MiB, so the read cache took them. It fetches whole blocks of 1 MiB, and a quarter of a sweep's length ahead.
For a slab of 3 MiB that is about 1.7 times the bytes, by arithmetic, and a block of 128 narrow records is costly. `0b0f3bb1` leaves a slab's first pass to read-ahead.

| MiB/s read, in turn | `buffered-8KiB` | `8KiB`, synchronous |
|---|---|---|
| `651906b3` | 120; 110; 114 | 106; 98; 100 |
| `33d643ab` | 106; 96; 91 | 87; 77; 82 |
| with `--no-read-cache` | 126; 98; 121 | |
| `651906b3`, on another machine | 108; 98; 110 | 103; 104; 108 |
| with the fix | 100; 127; 117 | 90; 103; 103 |

The cost: a node that reads a stretch in the middle of a file repeatedly, in small calls, now has it cached one pass later. That was not timed.

## `0b0f3bb1`, and a starved host

Only the first of three rounds was quiet. There `1MiB`, `strided`, `names` and `buffered-8KiB` all had higher rates than `651906b3`. Of MooseFS's rates in that round, `alone-8KiB` wrote 1.66, and `names` had 1.15; 0.33; 0.54; 1.84; 0.22.
From the later rounds the host withheld 409 to 1,433 CPU-s, and all three systems collapsed. `8KiB` wrote 22 and 73 MiB/s, against 998. A slow trial makes the row's file tiny, so that may be start-up costs, or streams that fell back to synchronous writes. It was not traced.

To see whether the promises of room had done that, the two builds then ran in turn on a quiet machine, for 2 s a row. They had not, though the write's CPU for `1MiB` rose from 10.7 to 12.0 s a GiB in the median.

| MiB/s | `33d643ab` | `0b0f3bb1` |
|---|---|---|
| `8KiB`, written | 842; 1,078; 1,004 | 1,061; 948; 936 |
| read | 1,151; 1,125; 995 | 1,077; 866; 1,055 |
| `1MiB`, written | 1,683; 1,464; 1,239 | 1,581; 1,261; 1,366 |
| read | 2,122; 1,848; 2,017 | 2,000; 2,143; 2,119 |
| `alone-8KiB`, written | 112; 105; 110 | 113; 111; 114 |
| read | 162; 155; 159 | 160; 158; 155 |

## Other runs, just before `0b0f3bb1`

- **Scaling** first gave 3.9; 3.2; 3.3 for writes, with 64 servers near the disk's 450 MiB/s. With their data in memory it gave 4.0 three times, at 95% of the links.
- **A call for each variable,** on 64 links of 100 Mbit/s, wrote 342; 344; 354 MiB/s. `1MiB` for 2 s wrote 294; 359; 442 beside it, which would flatter it. The long slabs of the scaling case, at 577, are the stricter measure.
- **One server:** 3,542; 3,801; 3,613 MiB/s in fragments of 256 KiB, and the probe 6,013; 6,001; 6,056. In 64 KiB: 1,970; 2,148; 2,039, and 5,042; 5,088; 5,354. CPU-s/GiB: 0.97 and 0.66; 1.47 and 0.79.
- **One mount** with 64 ranks wrote 1,246 MiB/s for 2.07 CPU-s/GiB, and peaked at 1,503 MiB. `651906b3`: 1,193, 2.30 and 144. Only one round's output was kept.
- **GlusterFS** did not finish one row of the scoreboard within 100 s, set-up included, so it ran only with 20 servers.
