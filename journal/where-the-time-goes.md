# Where the time goes

**With no flags, 512 GiB land in 36 to 37 s, and nine clients in ten are done at 1.28 times the limit.** The bars are 60 s and 1.3. Eight slow or dead servers cost a sixth or a seventh.
The restart takes 1.43 times its limit and an overwrite 3.1, and both miss their bars.
Earlier tables, with the first ten questions: [`651906b3`](where-the-time-goes-651906b3.md), 81 s and 2.6 times; [`de34de42`](where-the-time-goes-de34de42.md), 64 s and 1.49; [`8aa250e0`](where-the-time-goes-8aa250e0.md), 48 s and 1.29;
[`4d9ec8f6`](where-the-time-goes-4d9ec8f6.md), 37 s and 1.24, which also has the last run of 16,384 ranks.

## Questions for separate machines

11. Does the job work in the brief's own shape, where each of 512 clients is a machine, and then on 1,000 machines? What breaks first? One machine cannot give 935 kernels, or a server that many peers' sockets and queues.
12. Do power cuts of all servers, of writers, and of both lose a synced byte under load, with the defaults? On one machine the page cache survives a killed process, and the drives that we mock cover one disk's cache, not a whole kernel's.
13. On the release's code, where does the time go at full size, healthy and with faults? And how do `d3afc5e`, `651906b3`, this build and the limit compare in turn, three times? Every earlier figure is one run.

[Another entry](many-machines.md) answers the first two. Three figures are half, 90% and all of the machines. The machines are virtual, their network is a tunnel that uses their cores, and they differ from day to day.

## Full size, at `0b0f3bb1`

64 servers and 64 clients of 3 cores, 512 ranks on 256 mounts, 1 MiB calls, untrusted clocks, no link-time optimisation, and the defaults, which give 16+4+8. [Every run](full-size/0b0f3bb1/tables.txt).

| | checkpoint | restart on 384 ranks |
|---|---|---|
| **Time, s** | **34.6 / 35.4 / 37.2** | **27.5 / 35.5 / 45.8** |
| **The limit** | 27.4 / 27.7 / 31.4 | 21.0 / 24.8 / 28.4 |
| How it was counted | Plain TCP, pooled, with all the bytes and parity's, just before | Plain TCP, pooled, with all the bytes, just after |
| Opened, s | 0.4 / 0.4 / 0.4 | 0.4 / 0.6 / 0.6 |
| The last write returned, s | 34.2 / 35.1 / 36.4 | |
| A call, ms: median; slowest 1%; longest | 0.8; 502; 3,114 | 17; 81; 461 |
| The median server's cores: daemon; all busy; idle; stolen | 0.47; 1.79; 1.10; 0.09 | 0.45; 1.49; 1.35; 0.11 |
| Its disk: busy; requests a second | 33%; 2,278 | 14%; 662 |
| The median client's cores: mounts; all busy; idle; stolen | 0.72; 1.69; 1.14; 0.15 | 0.64; 2.00; 0.89; 0.09 |
| MiB on the way to the median receiver, and under plain TCP | 55; 38 | 6; 32 |
| Stages, mean ms | A record waits 346 for its servers' windows, of 853 in all. A fragment takes 236, of which the commit is 5. | A call takes 18.5, of which 15.9 is the question for the time. |
| Why the last were last | One client lost 1.5 cores to its host. The one before it was done at 35.9 s. | The same client. The one before it was done at 37.7 s. |

Then, on the same cluster and in this order, one run each:

| 512 GiB | checkpoint, s | 90%, of healthy | longest call, s | restart, s | 90%, of healthy |
|---|---|--:|--:|---|--:|
| Eight servers at 240 Mbit/s | 40.7 / 41.1 / 41.3 | 1.16 | 4.6 | 29.4 / 36.7 / 42.9 | 1.03 |
| Healthy again | 35.2 / 35.6 / 36.3 | | 3.1 | not read | |
| Eight servers killed as it begins | 40.2 / 40.6 / 40.9 | 1.14 | 3.3 | 34.1 / 40.6 / 54.2 | 1.14 |

While the servers are the limit, 56 of 64 cannot do better than 1.14. No run had an error, and each restart checked every byte. A checkpoint during a rebuild was last run at [`8aa250e0`](where-the-time-goes-8aa250e0.md), at a quarter of the size.

## A quarter of the bytes, in turn

The same machines, with a new cluster for each run. These files were not read back.

| 128 GiB, s | first | second | third | 90%, of the limit |
|---|---|---|---|---|
| Plain TCP | 7.1 / 7.1 / 7.2 | 7.1 / 7.2 / 7.2 | 6.8 / 6.9 / 7.1 | |
| `d3afc5e`, which does not encrypt | 13.3 / 14.2 / 15.8 | 11.8 / 13.1 / 14.0 | 12.2 / 13.6 / 15.0 | 1.8 to 2.0 |
| `651906b3` | 15.7 / 16.4 / 17.2 | 14.1 / 14.6 / 14.9 | 18.7 / 19.3 / 20.7 | 2.0 to 2.8 |
| **`0b0f3bb1`** | 9.5 / 9.8 / 10.5 | 9.2 / 9.5 / 9.9 | 9.3 / 9.6 / 10.2 | **1.32 to 1.39** |

So at this size the bar of 1.3 is missed. The second turn was begun twice, because our wrapper for `d3afc5e` had four mounts write one key file at once.
These followed, one run each, and were read back in 1 MiB calls. Plain TCP read in 5.1 / 6.3 / 10.0 and 5.2 / 6.4 / 8.6.

| 128 GiB, s | written | 90%, of the limit | read | 90%, of the limit |
|---|---|--:|---|--:|
| Overwriting | 20.2 / 21.3 / 25.5 | 3.1 | 7.9 / 9.5 / 14.9 | 1.51 |
| Written in calls of 8 KiB | 9.9 / 10.6 / 11.1 | 1.54 | 8.0 / 10.5 / 13.8 | 1.67 |
| With trusted clocks | 9.2 / 9.4 / 9.7 | 1.36 | 6.1 / 7.4 / 9.7 | 1.16 |

## What stands between us and the limit

- **The checkpoint: CPU beside the tunnel's, and about a second at the two ends.** Two sizes give a line. Our 90% grows by 25.9 s for the 384 GiB between them, and TCP's by 20.6, so the steady rate is 1.25 times the limit and a second is fixed.
  Every server has a queue, so nobody waits for coordination. Under plain TCP the median server has 1.45 cores busy, and with us 1.79, of which the daemon is 0.47. The machines never keep much over two of their three cores busy.
  We take it that the daemon's share comes out of the tunnel's, but have not shown that by taking work away. With [435 clients](many-machines.md) and slower servers the same job took 1.04 times the limit.
- **The restart: one round trip for each call.** A virtual machine must ask whether it has been frozen, and that is 86% of a call. So only 6 MiB are on the way to a client, against TCP's 32. With trusted clocks the bar is met.
  [Six variants](restart-round-trips.md) changed nothing. It takes a clock from the host.
- **An overwrite: the promise about synced bytes.** Each call waits 76 ms for two rounds, and 1 MiB is on the way to a server, against 55. Synchronous new bytes, which take one round, [were only a sixth quicker](where-the-time-goes-4d9ec8f6.md#a-quarter-of-the-bytes-at-564ab3e3).
  So one round would not reach the bar of 2, and was not built. The way out is to buffer overwrites, and a crash would then turn synced bytes into errors. Deleting or truncating the file first avoids it all.
- **The longest call, 3.1 to 4.6 s, misses its bar of 3.** In the healthy run the mounts saw no write of over 2.1 s, but syncs of up to 4. So we suppose that the longest waited in the kernel, [behind a neighbour's `fsync`](short-streams.md#what-is-left).
- **16,384 ranks: the leader's requests.** [A job's opens](a-jobs-opens.md#what-is-left) lists them. No bar of that run is met, and it was not repeated on this build.
