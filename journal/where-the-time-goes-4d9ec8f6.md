# Where the time went at `4d9ec8f6`

[The latest table](where-the-time-goes.md) follows this one.

**With no flags, 512 GiB landed in 37 s, and nine clients in ten were done at 34 s, which is 1.24 times the limit.** The bars are 60 s and 1.3. That is one run, and the limit itself moves by a tenth between runs.
The restart's last client still takes 70 s, and with 16,384 short slabs write-behind is still slower than synchronous writes.
Earlier tables, with the first seven questions: [`651906b3`](where-the-time-goes-651906b3.md), 81 s and 2.6 times; [`de34de42`](where-the-time-goes-de34de42.md), 64 s and 1.49; [`8aa250e0`](where-the-time-goes-8aa250e0.md), 48 s and 1.29.

## Questions for separate machines

8. Five causes of that slowness were found by counts on one machine, and fixed. On the same fan-in, is write-behind now as fast as synchronous writes and as `651906b3`, in turn? What do opens and truncates take?
   The counts cannot show whether the servers' queues still collapse, which took 1,024 mounts.
9. At the reference size, which of six variants of read-ahead and of the question for the time brings the restart nearest its limit? Do wide claims mend the checkpoint beside eight dead servers, and does `explain` name eight slow ones?
   The wait for the time comes from queues and starved cores that one machine does not have.
10. Now that one rank's `fsync` spares its neighbours' streams, and records have 8 MiB, do short slabs at the fan-in still lose to synchronous writes? And where does the time go at full size, with no flags?

Three figures are half, 90% and all of the machines. The machines are virtual, their network is a tunnel that uses their cores, and they differ from day to day. Every figure is one run.

## Full size, at `4d9ec8f6`

64 servers and 64 clients of 3 cores, 512 ranks on 256 mounts, 1 MiB calls, untrusted clocks, and the defaults, which give 16+4+8. [Every run, and the profiles](full-size/4d9ec8f6). Every byte was read back, and was right.

| | checkpoint | restart on 384 ranks |
|---|---|---|
| **Time, s** | **33.8 / 34.4 / 36.8** | **29.6 / 39.7 / 69.9** |
| **The limit** | 26.9 / 27.7 / 30.7 | 36.4 / 37.8 / 45.7, which is too high: see below |
| How it was counted | Plain TCP, pooled, with all the bytes and parity's, just before | Plain TCP in equal shares, with all the bytes, just after |
| Opened, s | 0.2 / 0.3 / 0.3 | 0.3 / 0.3 / 0.4 |
| A call, ms: median; slowest 1%; longest | 0.7; 502; 3,518 | 17; 89; 456 |
| The median server's cores: daemon; all busy; idle; stolen | 0.45; 1.70; 1.08; 0.20 | 0.35; 1.17; 1.61; 0.20 |
| Its disk: busy; requests a second | 33%; 2,325 | 12%; 574 |
| The median client's cores: mounts; all busy; idle; stolen | 0.65; 1.47; 1.27; 0.17 | 0.55; 1.79; 1.00; 0.21 |
| MiB on the way to the median receiver | 57 | 5 |
| Stages, mean ms | A record waits 338 for its servers' windows, of 844 in all. A fragment takes 239, of which the commit is 5. | A call takes 21, of which 19 is the question for the time. |
| Why the last were last | Each of the last three lost 1.2 to 1.5 cores to its host. | Each of the last three lost 1.1 to 1.4. |

- **The checkpoint is bound by the servers' network.** Each has 57 MiB queued toward it, and the tunnel and the kernel take nearly three times the daemon's CPU. The tail is 2.4 s. What is left is even across clients, and we take it to be our CPU beside the tunnel's.
- **The restart waits for clocks.** Its 90% is 1.05 times plain TCP's, but we do not count the bar of 1.2 as met. Our median client beat TCP's by a fifth, so that run was no limit: one slow sender holds up equal shares.
  At a quarter of the size, against the quicker of two TCP runs, it is 1.4 to 1.5, and 0.96 with trusted clocks. [Six variants](restart-round-trips.md) changed nothing beyond the noise. These runs asked only the quickest clocks, which has since been undone.

## A quarter of the bytes, at `564ab3e3`

Other machines of the same shape. [Every run](full-size/quarter-564ab3e3). That build had records of 4 MiB, and read-ahead's variants as a patch.

| 128 GiB | s | 90%, of the row named | longest call, s |
|---|---|--:|--:|
| Plain TCP | 7.8 / 8.8 / 10.4 | | |
| Healthy, three times | 9.4 / 10.0 / 20.4; 10.1 / 10.8 / 12.8; 10.6 / 11.1 / 13.5 | 1.14 to 1.26 of TCP | 4.1 |
| Eight servers at 240 Mbit/s | 10.8 / 11.4 / 12.5 | 1.06 and 1.03 of the runs on either side | 4.5 |
| Eight servers killed as it begins | 11.7 / 12.4 / 16.2 | 1.12 of the run before | 4.7 |
| Plain TCP, reading, twice | 14.5 / 14.9 / 15.1; 9.1 / 10.0 / 11.3 | | |
| Restart, twice | 9.4 / 15.2 / 25.8; 9.4 / 13.7 / 24.2 | 1.52 and 1.37 of the quicker | 0.9 |
| with trusted clocks | 7.3 / 9.6 / 14.8 | 0.96 | 1.3 |
| beside the eight dead | 10.6 / 14.8 / 32.5 | 1.48 | 1.0 |

No run had an error or a wrong byte. Only the first healthy file and the one beside dead servers were read back. Small calls, overwrites and a rebuild were last run at [`8aa250e0`](where-the-time-goes-8aa250e0.md).

**Overwrites in one round were not built.** They take 3.6 times the limit, and the bar is 2. But new bytes take one round already when they are written synchronously, and those took 3.0 times the limit on the same machines.
So the second round is a sixth of the time, and the rest is the wait for each call, which the promise about synced bytes keeps.

## 16,384 ranks on 1,024 mounts

128 servers of 2 cores, 64 clients of 4, and a metadata node of 4; an ordinary user, untrusted clocks, default settings. Each rank writes 64 KiB. Each column is other machines.
Runs: [`564ab3e3`](full-size/fan-in-564ab3e3), [`4d9ec8f6`](full-size/fan-in-4d9ec8f6). [What changed](a-jobs-opens.md).

| All ranks have opened, s | `651906b3` | `8aa250e0` | `564ab3e3` | bar |
|---|--:|--:|--:|--:|
| One file, `O_CREAT` | 11.4 | 3.2; 3.0 | 2.2; 2.0 | 1.5 |
| For reading | 1.7 | 1.6 | 2.7 | |
| With `O_TRUNC`; an `ftruncate` each | | 13.8; 12.4 | 5.6; 4.7 | 2.5 |
| The leader is killed | 31.3 | 10.0 | 9.5 | 6 |
| A storage server leads | 27.4 | 6.8 | 5.6 | 3 |
| A file each: made; opened again | 11.6; 8.5 | 8.8; 6.0 | 9.0; 2.4 | 3; 1.5 |

| 256 GiB in slabs of 16 MiB, s | machines | | longest call | synchronous records |
|---|---|---|--:|--:|
| `8aa250e0`, written behind | A | 55.7 / 57.1 / unfinished at 100 | 62 | 117,000 |
| `564ab3e3`, written behind | B | 34.5 / 35.2 / 42.9 | 18 | 108,000 |
| `564ab3e3`, `--synchronous` | B | 22.1 / 24.3 / 36.7 | 13 | all |
| `651906b3` | B | 41.8 / 43.1 / 46.3; its last open took 41 | 1.6 | all |
| Plain TCP | B | 8.2 / 11.9 / 24.7 | | |
| **`4d9ec8f6`, written behind** | C | **24.3 / 26.2 / 31.5** | 11 | 20,000 |
| `4d9ec8f6`, `--synchronous` | C | 18.2 / 20.1 / 25.5 | 7 | all |

The file of the row in bold was read back, and was right. `651906b3` ran on a cold cluster, unlike the others, and has taken 27.6 s on machines A.

**Write-behind still costs such short slabs 1.3 times,** after [six fixes](short-streams.md). Half of the 6 s is in the opens, whose 90% came at 5.2 s against 2.4. We have not traced that, nor the rest. Only the run that wrote behind was profiled, on two machines.
It is the default all the same, because the reference job takes half the time with it, and small calls far less.

## The scoreboard beside `651906b3`

One machine of 32 cores, 64 servers and 64 mounts, trusted clocks, rows of 2 s. `a79b9a0d` and `651906b3` ran in turn, three times. The host took up to 98 CPU-s from a run, so the ranges are wide.

| | `651906b3` | `a79b9a0d` | medians |
|---|---|---|--:|
| `1MiB`, written, MiB/s | 1,243; 1,025; 1,089 | 1,741; 1,274; 1,364 | 1.25 |
| read | 1,680; 1,805; 1,671 | 1,447; 1,776; 2,094 | 1.06 |
| CPU-s/GiB, written; read (medians) | 12.5; 8.7 | 10.5; 10.2 | 0.84; 1.17 |
| `overwrite`, written | 1,235; 1,078; 797 | 1,168; 631; 1,528 | 1.08 |
| `strided`, written | 170; 200; 118 | 149; 196; 198 | 1.15 |
| read | 394; 453; 291 | 343; 416; 401 | 1.02 |
| `names`, files a second: made | 1,307; 1,233; 911 | 734; 1,383; 1,352 | 1.10 |
| listed | 18,263; 16,071; 12,012 | 9,702; 22,592; 14,680 | 0.91 |
| read | 4,830; 5,048; 3,858 | 4,195; 6,019; 2,687 | 0.87 |
| examined again | 45,474; 41,840; 27,807 | 32,254; 39,243; 22,628 | 0.77 |
| removed | 1,762; 2,433; 2,251 | 2,176; 3,840; 1,274 | 0.97 |

Only the first row's ranges are apart. Three rows of names have medians over 5% slower, which these runs can neither confirm nor rule out. The CPU for `1MiB` is far from its bars, of 0.4 and 0.5.
