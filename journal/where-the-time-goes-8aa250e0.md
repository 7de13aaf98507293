# Where the time went at `8aa250e0`

**With write-behind and spare seats, 512 GiB landed in 48 s, and nine clients in ten were done at 38 s, which is 1.29 times the limit.** The bars are 60 s and 1.3. That is one run, and the limit itself moves by a tenth between runs.
Both mechanisms were still off by default. The restart is at 1.64 times its limit, and with 16,384 short slabs write-behind is slower than synchronous writes.
[The current table](where-the-time-goes.md). Earlier ones: [`651906b3`](where-the-time-goes-651906b3.md), 81 s and 2.6 times; [`de34de42`](where-the-time-goes-de34de42.md), 64 s and 1.49, with the first two questions.

## Questions for separate machines

3. Now that dials have a budget and a node's ranks share their requests, how long do 16,384 ranks on 1,024 mounts take to open, also with the leader killed, and what is the leader's time spent on?
   One machine has room for 128 mounts, and the storms began at about 1,000. The bars are set on 128 servers of 2 cores and 64 clients of 4.
4. With a window for each server, and readers that learn the holders ahead, how near the limit are the checkpoint and the restart, and which queue length is best? Capped links on one machine have no drifting speeds and no shortage of CPU.
   Half size keeps each machine's load, and has the 28 servers that the code needs.
5. With shared confirmations, batched commits and shared writers, what does the leader spend its time on at that fan-in? The mounts make the load, so 32 servers and clients of 2 cores will do.
6. With claims and spare seats whole, where does the time go at full size: healthy, in small calls, overwriting, beside eight slow or dead servers, and during a rebuild? Is the default any slower than `651906b3`? Every byte is to be read back.
7. On the machines of question 3 again, what do the opens take now, and is write-behind still slower than synchronous writes for slabs of 16 MiB?

Three figures are half, 90% and all of the machines. The machines are virtual, their network is a tunnel that uses their cores, and they differ from day to day. Every row is one run.

## Full size, at `8aa250e0`

64 servers and 64 clients of 3 cores, 512 ranks on 256 mounts, 1 MiB calls, untrusted clocks, `--write-behind` and `16+4+8`. [Every run, and the profiles](full-size/8aa250e0). Every byte was read back, and was right.

| | checkpoint | restart on 384 ranks |
|---|---|---|
| **Time, s** | **33.1 / 38.1 / 47.6** | **34.8 / 55.0 / 110.7** |
| **The limit** | 25.2 / 29.6 / 41.5 | 27.6 / 33.6 / 49.0 |
| How it was counted | Plain TCP, pooled, with all the bytes and parity's, just before | Plain TCP in equal shares, with all the bytes, just after |
| Opened, s | 0.7 / 0.7 / 0.8 | 0.4 / 0.8 / 0.8 |
| A call, ms: median; slowest 1%; longest | 1.4; 502; 3,973 | 20; 149; 825 |
| The median server's cores: daemon; all busy; idle; stolen | 0.54; 1.76; 0.84; 0.32 | 0.43; 1.19; 1.49; 0.33 |
| Its disk: busy; requests a second | 33%; 668 | 16%; 689 |
| The median client's cores: mounts; all busy; idle; stolen | 0.86; 1.85; 0.78; 0.34 | 0.68; 1.98; 0.77; 0.23 |
| MiB on the way to the median receiver | 48 | 4 |
| Stages, mean ms | A record waits 400 for its servers' windows, of 873 in all. A fragment takes 238, of which the commit is 34. | A call takes 26. Ahead of it, a block is fetched in 97 and assembled in 9. |
| Why the last were last | Two of the last three lost 1.3 and 1.6 cores to their hosts. | The last lost 2 cores, and the two before it 1.2 and 1.3. |

- **The checkpoint is bound by the machines' network.** Every server has bytes queued toward it, and the tunnel and the kernel take twice the daemon's CPU. The median client is already at 1.31 times its limit, so the gap is not in the tail. We take it to be the CPU that we add to each byte.
- **The restart mostly waits.** With untrusted clocks each call asks several servers for the time, so six ranks read 1 MiB each per round trip, and little is in flight. A client that is short of CPU has long round trips, and takes twice as long as under plain TCP.
  With trusted clocks, at a quarter of the size, the 90% is 1.08 times the limit, against 1.52 without. [Asking three more clocks](known-holders.md) has shown no gain: on one machine it cost a tenth of the rate, and here the median call is still 20 ms.

## A quarter of the bytes, on the same machines

| 128 GiB | s | 90%, of the row named | longest call, s |
|---|---|--:|--:|
| Plain TCP | 6.4 / 7.4 / 12.3; 6.5 / 7.7 / 12.8 | | |
| `651906b3` | 31.6 / 32.5 / 33.1 | 4.3 of TCP | 0.9 |
| This build's defaults | 21.1 / 22.4 / 27.5 | 3.0 of TCP | 0.9 |
| Both mechanisms | 9.3 / 10.4 / 16.5; 9.0 / 10.4 / 12.9 (trusted clocks); 9.9 / 11.3 / 15.2 | 1.4 to 1.5 of TCP | 3.0 |
| in 8 KiB calls | 10.3 / 12.4 / 15.1 | 0.84 of slabs' rate | 1.7 |
| overwriting | 23.9 / 27.1 / 33.4 | 3.6 of TCP | 0.7 |
| eight servers at 240 Mbit/s | 10.4 / 12.3 / 14.0 | 1.18 of 10.4 | 4.3 |
| eight servers killed as it begins | 12.9 / 15.2 / 17.1 | 1.35 of 11.3, just before | 6.7 |
| during their rebuild | 11.2 / 13.3 / 15.0 | 1.18 of 11.3 | 3.4 |
| Plain TCP, reading | 8.4 / 10.6 / 14.3 | | |
| Restart | 9.9 / 16.1 / 22.9 | 1.52 of TCP | 0.7 |
| with trusted clocks | 7.3 / 11.4 / 18.8 | 1.08 of TCP | 0.8 |
| of the overwritten file | 10.0 / 13.8 / 24.1 | | 0.6 |
| beside the slow servers; the dead; the rebuild | 10.4 / 15.5 / 26.6; 11.2 / 17.1 / 26.9; 12.0 / 16.3 / 25.8 | | 1.0 |

No run had an error or a wrong byte. The files of `651906b3`, of the defaults, and of two healthy runs were not read back. The defaults' runs have ranged from 22 to 33 s before, so one pair shows no gain, only no loss.
The rebuild stood at 21% before and after the checkpoint beside it, so that row shows healing giving way, not sharing the links.

At [half size](full-size/half-size-4186fe67), the first flow control took the 90% from 18.2 to 16.9 s, where plain TCP took 13.7 and 15.6. Queues of 150 and 600 ms gave 20.9 and 19.7, and no preference for the first seats 17.5. That is all within the noise, so 300 ms stayed.

## 16,384 ranks on 1,024 mounts

128 servers of 2 cores, 64 clients of 4, and a metadata node of 4; an ordinary user, untrusted clocks, default settings. Each rank writes 64 KiB. The three columns are different machines.
Runs: [before](full-size/fan-in-74c10026), [after](full-size/fan-in-8aa250e0), and [one between them](full-size/fan-in-f1258e44) on 32 servers, which those servers bound.

| All ranks have opened, s | `651906b3` | `74c10026` | `8aa250e0` | bar |
|---|--:|--:|--:|--:|
| One file, `O_CREAT` | 11.4 | 7.8; 7.8 | 3.2; 3.0 (2.8 with write-behind) | 1.5 |
| its commits | | 18,000 | 3,400 | |
| For reading | 1.7 | 2.5 | 1.6 | |
| With `O_TRUNC`; an `ftruncate` each | | 21.3; 13.4 | 13.8; 12.4 | 2.5 |
| The leader is killed | 31.3 | 18.4 | 10.0 | 6 |
| A storage server leads | 27.4 | 11.6 | 6.8 | 3 |
| A file each: made; opened again | 11.6; 8.5 | 17.2; 10.6 | 8.8; 6.0 | 3; 1.5 |

**We guessed wrongly that a node's ranks shared their open.** They did on 24 mounts. At 1,024, a roll call of the file's writers timed out, and each rank then committed by itself. [That](leader-throughput.md) and [the leader's confirmations](slow-confirmations.md) were the two loops that fed overload.
A file for each rank is bound by the leader's CPU. Truncates still cost a measure and a cut for each wave of ranks.

| 256 GiB in slabs of 16 MiB, s | | longest call |
|---|---|--:|
| `651906b3` | 27.0 / 27.6 / 31.8 | 9 |
| `8aa250e0`, defaults | 32.5 / 34.9 / 78.4 | 18 |
| `74c10026`, both mechanisms | 47.9 / 51.3 / unfinished at 60 | 34 |
| `8aa250e0`, both mechanisms | 55.7 / 57.1 / unfinished at 100 | 62 |

**Write-behind must not be the default while this holds.** A stream that short pays for its claims, sessions and releases, and gains little: 117,000 of its records were still synchronous, and 69,000 were flushes.
The servers' state threads are saturated: a commit takes 244 ms while the disk is 9% busy. Giving claims' watches their own index did not cure that. The defaults' row was not run in turn with `651906b3`, so whether they have slowed at this fan-in is open.

Both unfinished files lacked 0.7 GiB. Reading them whole gave 980 and 931 wrong calls of 1 MiB. In the second run each differed only by zeros, which fits the bytes that were never written. The first run could not tell.
