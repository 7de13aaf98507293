# The brief's own shape, and power cuts on separate machines

These answer questions 11 and 12 of [where the time goes](where-the-time-goes.md).

## Each client a machine

We asked for 1,000 machines, and 500 were the most to be had. So there were 64 servers of 3 cores, a metadata node of 4, and **435 clients of one core**, each with one mount and one rank.
The build was `33d643ab` with no flags and untrusted clocks, and the file had 512 GiB. Each row is one run, in this order, and every byte was read back. [The tables](full-size/500-machines-33d643ab/tables.txt).

| | half / 90% / all, s | 90%, of the row named | a call, ms: median; slowest 1%; longest |
|---|---|--:|---|
| Plain TCP, pooled, with parity's bytes and 2% more | 41.6 / 42.8 / 45.5 | | |
| **Checkpoint** | **43.1 / 43.6 / 53.9** | 1.04 of TCP, for equal bytes | 1.0; 502; 1,554 |
| Restart on 384 of the clients | 41.2 / 46.3 / 77.2 | | 12; 355; 1,639 |
| Plain TCP, reading equal shares | 122 / 158 / 174 | | |
| Checkpoint, with eight servers killed as it begins | 48.9 / 51.0 / 62.9 | 1.17 of the healthy one | 1.3; 651; 5,662 |
| Restart beside those eight | 49.1 / 58.0 / 87.8 | 1.25 of the healthy one | 12; 387; 1,673 |

Nothing broke. All clients had opened the file after 0.6 s, and a server held 172 MiB of memory.

- **The servers' network is the limit.** The median server had 1.8 cores busy, of which the daemon took 0.5, and 51 MiB on the way to it. The median client was two thirds idle.
  These servers lost 0.4 to 0.5 cores to their hosts, and a tenth of them over 1.2, which is probably why plain TCP was slower here than on 129 machines.
- **The tail is the clients' own.** The last three lost 0.3 to 0.7 of their one core. With eight servers dead, that tail misses the minute.
- **Equal shares are no limit for a read.** Every client waited for the slowest server, while the median one was 85% idle, and the restart beat that threefold by taking the best 16 of 20.
  `bench/site` now pools reads as it does writes.
- An idle cluster of this size costs each server 0.13 cores, and the metadata node about as much. That was measured in the eight seconds after a large file's deletion.

## Power cuts

30 servers and a metadata node of one core, and four clients of two, with the defaults, which gave 8+2+4. A cut kills a machine's programs without closing their connections, and drops what its disk had not synced.
[`power_cuts.py`](../bench/site/power_cuts.py) ran 16 ranks on one file, in calls of 8 KiB to 3 MB, with an `fsync` every 100 MiB or so. It read through mounts that had not written.

| Cut, under load, at `33d643ab` unless it says otherwise | Synced bytes | Other returned bytes |
|---|---|---|
| All servers and the metadata node, and then all servers again | All 16 GiB right. No call failed. | |
| All writers | 2.5 GB, all right | 1.2 GB right, and 52 MB gave `EIO` |
| Every machine | 3.1 GB, all right | 1.4 GB right, and 45 MB gave `EIO` |
| At `da4f8289` and 16+4+8, with more syncs: all servers, and 12 s later every machine | 6.2 GB, all right | 278 MB right, and 38 MB gave `EIO` |

No byte was wrong. The lost bytes show that writes really were buffered.

Two mistakes of ours: the first check read in the writers' own 8 KiB calls, and ran out of time. And the reruns in place were not read back, because they ran out of time too. They took 150 to 210 s where the first writes had taken 30 to 45: overwrites are synchronous, and a quarter of the ranks make calls of 8 KiB.
