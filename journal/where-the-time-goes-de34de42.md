# Where the time went, with the first versions of claims, spare seats and lanes

The [latest table](where-the-time-goes-8aa250e0.md) has replaced this one.

**With write-behind and spare seats, 512 GiB landed in 64 s, and nine clients in ten were done at 42 s, which is 1.5 times the limit.** The bars are 60 s and 1.3, so both are missed. Both mechanisms are off by default, and the default is no faster than before.
The table before these changes is [here](where-the-time-goes-651906b3.md): 81 s, and 2.6 times.

## Questions for separate machines

1. Does write-behind under real claims keep the 1.7 times that its stand-in gained, and where does the rest of the time go? On one machine all daemons share the cores and the round trip is 50 µs, so it cannot tell.
   The smallest cluster with the same code and the same load on each machine is 32 servers and 32 clients.
2. How does the main job run at full size with claims, with spare seats and with both, also beside eight slow or dead servers? Have lanes slowed synchronous writes? The job is defined on 64 servers.
   This question should have been written here before its cluster started, and was written afterwards.

## Half size

32 servers and 32 clients wrote 64 GiB. [The runs and profiles](full-size/half-size).

| | s |
|---|--:|
| Plain TCP, pooled, with parity's bytes | 7.9 to 11.3 |
| `651906b3` | about 42 |
| This build, synchronous | about 47 |
| With write-behind | 16.1 to 19.5 |
| The same in 8 KiB calls | 17.9 |

So real claims gain more than the stand-in did. But opens took 2 to 5 s, two flushes in three needed a second round, and page faults were a fifth of a mount's CPU.

## Full size, at `de34de42`

64 servers and 64 clients of 3 cores, 512 ranks, 1 MiB calls, `--write-behind` and `16+4+8`. One run of each. Three figures are half, 90% and all of the machines. [Every run, and the profiles](full-size/de34de42).

| | checkpoint | restart on 384 ranks |
|---|---|---|
| **Time, s** | **39.4 / 42.2 / 64.4** | **47 / 61 / unfinished at 130** |
| **The limit** | 26.5 / 28.4 / 42.0 | 41 / 50 / 65 |
| How it was counted | Plain TCP, pooled, with all the bytes and parity's, just before | Four times a quarter-size run, just after |
| Opened, s | 1.0 / 1.1 / 1.2 | |
| A call, ms: median; slowest 1%; longest | 1.2; 502; 7,300 | |
| The median server's cores: daemon; all busy; idle; stolen | 0.56; 1.82; 0.89; 0.25 | |
| Its disk; MiB on the way to it | 37% busy; 47 | |
| The median client's cores: mounts; all busy; idle | 0.78; 1.55; 1.07 | |
| Stages, mean ms | encode 6.2; a fragment's write 349, of which the commit 57; a record's quorum 727 | finding a chunk's records 51; fetching it 57 |
| Why the last were last | They lost 1.3 to 1.8 cores to their hosts, as under plain TCP | Two clients were starved likewise |

The restart read 511.3 of 512 GiB before its time ran out, and all of that was right. **So not every byte has been read back.**

- **A fragment spends most of its time queued in the network,** and not in the server. The tunnel and the kernel take twice the daemon's CPU. What remains to gain is CPU for each byte, on both sides, and an even queue for each server.
- A mount's profile is flat: parity 9%, copies 9%, the cipher 7% and zeroing new pages 5%. Buffers are not yet used again.
- **Readers do not know which seats hold a record,** so each chunk costs a lookup as long as its fetch. The restart's 90% was 45.5 s before, against a limit of 34; the machines differ, so only the ratios, 1.3 and now 1.2, compare, and the limit is rough.

## The designs in turn, on 128 GiB

| | half / 90% / all, s | |
|---|---|---|
| Plain TCP | 6.5 / 6.7 / 12.5; 6.9 / 7.2 / 10.2 | |
| `651906b3` | 30.8 / 32.0 / 33.8; 28.8 / 30.1 / 37.7 | |
| This build, synchronous | 31.9 / 33.0 / 33.6; 21.0 / 22.4 / 36.1 | A call's 109 ms are 105 of waiting for the quorum. The mean fragment takes 30, and its commit 8.7 |
| Write-behind | 12.2 / 13.8 / 17.8; 13.7 / 15.3 / 19.4 | Up to 149 MiB queue for the slowest servers |
| Spare seats, synchronous | 13.6 / 15.3 / 25.1 | A call takes 49 ms |
| Both | 10.9 / 12.4 / 15.9; 9.9 / 10.8 / 12.9; 11.0 / 12.4 / 21.2 | |
| Both, in 8 KiB calls | 11.5 / 15.5 / unfinished at 45 | 0.8 of slabs, at 90% |
| Both, eight servers slow | 17.1 / 20.1 / 26.8 | 1.6 times healthy. Longest call 9.7 s |
| Its restart | 16.0 / 23.4 / unfinished at 45 | |
| Both, eight servers dead | 14.0 / 16.4 / 23.5 | 1.3 times healthy. Longest call 6.5 s |
| Its restart | 13.6 / 24.2 / unfinished at 45 | |

No run had an error or a wrong byte.

- **We guessed wrongly that spare seats would slow synchronous calls,** as their throwaway did by 40%. Here they halved them. A call waits for the slowest servers of its group, some servers always lose cores to their hosts, and seats route around those. This cluster is therefore no test of an even one.
- The two synchronous runs differ by more than lanes could have cost, so that question is still open. At half size this build was about a tenth slower.
- Slow servers cost 1.6 times here, and 1.15 to 1.25 on capped links. Write-behind may have sent much to a slow server before its speed is known. That is a guess, and the next thing to trace.
