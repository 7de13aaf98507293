# Records of 8 MiB for fast streams

## The problem

A server takes [1.7 times a bare probe's CPU](lanes.md) for each fragment of 256 KiB, and the reference checkpoint is [bound by CPU on both sides](where-the-time-goes-4d9ec8f6.md).

## Where a server's time goes

29 servers at 16+4+8 shared two busy cores, and one mount wrote behind (`bench/ceiling/mount.py --perf-servers`, with call graphs). One profile:

| Share of the servers' CPU | % |
|---|--:|
| For each byte: receiving, decrypting, checking, parity | 23 |
| The store's step for a write, with its tables | 12 |
| Marks | 7 |
| Commits, of which 8 are the stand-in drive's sleeps | 12 |
| Replies | 7 |
| Waking up, timers, and the rest | 39 |

Outside the kernel, the cipher and the checksums, only the allocator and `memcmp` have over 2%, and no caller of either has more than about 1%. So there is no step to make cheaper. Most of the work is for each fragment, whatever its length.

## Options

| Option | Verdict |
|---|---|
| Spare a flush's mark the scan for its claim; cheaper comparisons of keys | Not built. By the profile, each would gain 1 to 3%. |
| The typed index | Not built. The tables are about a tenth here. |
| Longer records for every stream | A stream with [half a MiB a second](short-streams.md) already waits 8 s for one. |
| **Longer records once a stream's backlog has room for three** | Chosen. That takes 24 MiB a second. They grow until a fragment has 512 KiB, so codes up to 8+2 are as before. |

One release build with a temporary switch, in turn. Four ranks wrote 1.5 GiB each in 1 MiB calls. The mount had two cores and the servers two, which other work shared. The stand-in drive discards the bytes, so nothing was read back.

| Records | MiB/s | Servers' CPU, s/GiB | The mount's | Its peak memory, MiB |
|---|--:|--:|--:|--:|
| 4 MiB | 545; 443; 820 | 2.40; 2.82; 2.13 | 1.73; 1.94; 1.65 | 376; 359; 399 |
| Up to 8 MiB | 644; 613; 796 | 1.90; 2.05; 2.00 | 1.49; 1.60; 1.61 | 499; 438; 409 |

The servers saved 21, 27 and 6%, and the mount 14, 18 and 2%.

## The cost of one fragment has not changed

`bench/ceiling/run.py` with fragments of 256 KiB, on two cores that other work shared, after the spacing of commits was deleted:

| | MiB/s | CPU-s/GiB | The probe's MiB/s | Its CPU-s/GiB |
|---|--:|--:|--:|--:|
| 384 writes queued | 1,846; 2,317; 1,686 | 0.74 | 2,328; 3,778; 3,144 | 0.45 |
| 2,400 | 1,347; 1,347; 1,449 | 1.32 | 2,222; 2,456; 2,194 | 0.55 |

So the server takes 1.65 times the probe's CPU, where the aim is 1.3, and keeps 0.73 of its rate under deep queues, where the aim is 0.9. The probe itself keeps 0.71 here. Small synchronous writes were not measured again.

## What is not known

It has not run on separate machines. A rank of the reference job has about 30 MiB a second, just above the threshold. Its mount's window at a server holds about one fragment of 256 KiB, so longer ones may lengthen the servers' queues.
`FRAGMENT_BYTES_MAX` at 256 KiB, in `client/session/stream/state.rs`, gives the old records at 16+4. Records of 16 MiB were not measured.
