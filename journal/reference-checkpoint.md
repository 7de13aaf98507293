# The reference checkpoint, and power cuts, on separate machines

## Questions that one machine cannot answer

1. Does every acknowledged write survive when all servers lose power at once, under load, on a real kernel's file system? It takes 21 servers of one core at 16+4, and two clients.
2. How long do 512 GiB take on 64 servers of 3 cores, beside plain TCP, healthy and with faults, and what limits them? One machine holds a tenth of that, so the new index has never carried 10 GiB a server under load.

## The first run at full size, at 26d8db2

64 servers and 64 clients, all virtual machines of 3 cores, with 256 mounts at the default settings. The network is a tunnel that uses those cores. The median machine lost a quarter of a core to its host, and two servers and four clients lost more than one.

| | most clients | the last |
|---|--:|--:|
| plain TCP, 640 GiB to the servers | 53 s (three quarters of it in 25 s) | 75 s |
| checkpoint | about 135 s | about 185 s |
| plain TCP, 512 GiB from the servers | 25 s | 68 s |
| restart | about 45 s | not done after 115 s, when the run was ended |

The checkpoint's and restart's times are read from the machines' counters. 80 GiB took 24.6 s in calls of 1 MiB, and 13.0 s in calls of 16 MiB. The comparison with 60e3e56 failed through a slip in the script.

- **The machines are bound by packets.** A server moved about 15,000 a second, as against 12,000 under plain TCP. A fragment cost 8.7, where 4 would do. A third went between servers that follow each other's logs, and 11,000 marks came by themselves beside 27,000 fragments: one mount writes to one server only four times a second.
- **Healing took a third of the checkpoint's speed.** Slow servers missed fragments, and began to heal after 50 s. The rate fell from 108 to 60 MiB/s a server. Afterwards every server moved 55 MiB/s each way for over 100 s, and 3,291 requests to decode timed out. No run on one machine lasts long enough to show this.
- A server made about one disk write for each fragment.

## The second, at 90ca4db

Peers now trade news every 2 s while busy, marks wait for a write, commits are spaced, and healing waits out a checkpoint. These were other machines: AMD with no AVX-512. Of 142, the 14 that lost most time to their hosts were left idle. Two servers and a client still starved later.

| | most clients | the last |
|---|--:|--:|
| plain TCP, 640 GiB to the servers | 36 s | 38 s |
| plain TCP, 512 GiB from them | 66 s | 99 s |
| checkpoint, from the counters | about 85 s | not done after 110 s, when the run was ended |
| 80 GiB: `bench/rounds.c` with no disk | 5.8 s | 8.9 s |
| 80 GiB: 60e3e56 | | 26.8 s |
| 80 GiB: 90ca4db; while healing; with CUBIC for BBR | | 15.7; 18.5; 14.6 s |
| 80 GiB from 2,048 ranks | | 12.2 s |
| 256 GiB, three servers capped and one destroyed | about 50 s | 56.8 s |
| its restart | about 22 s | 74.8 s |

- A fragment cost 5.2 packets, and healing stayed out of the way.
- **Wrong guess:** that BBR's pacing, or the wait for 18 answers of 20, explains the gap to plain TCP. The bare probe waits likewise, and is as fast as plain TCP under either.
- Disk writes rose to 2,600 a second as the rate fell, so commits were often not spaced. One read hastened the next 32, and the least latency of any writer counted. Both were changed.

The third run asks what those changes gain, and how much of the gap a bare probe has too once it writes to the disk. The power cuts are repeated, since records can now be narrow.
