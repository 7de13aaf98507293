# A stream's bytes in a mount: copies, page faults and waiting writes

## The problem

On 64 clients of 3 cores, a mount with write-behind spent about 4 CPU-s on each GiB, and the last clients were last because they were short of CPU. The [profile](full-size/de34de42/profiles.txt) had parity at 11%, copies at 9%, the cipher at 7% and the clearing of new pages at 5%.
The aim was 1.3 times the CPU of a bare probe, and 2.5 GiB/s from one mount on four cores. **Neither is shown.** No probe of the mount exists on this machine, and the mount never had four cores to itself.

## How it was measured

`bench/ceiling/mount.py`: one mount, 21 or 29 servers and 8 ranks, **all on the same four virtual cores,** which were often compiling too. A run writes 2 GiB in calls of 1 MiB, encrypted, and the servers discard their logs. Runs with `--verify` keep the data and check every byte.
The builds had no link-time optimisation. The CPU time of one build differs by a third between runs, and by a tenth when two run at once. So counts and shares of a profile say more than seconds do.

## The result

Before and after, at once on the same cores, at 16+4+8 with every byte checked. "After" also has the same day's [flow control](flow-control.md), so it does not isolate these changes.

| | before | after |
|---|---|---|
| The mount's CPU-s/GiB | 2.72; 2.55; 2.61 | 2.12; 1.93; 1.94 |
| Its page faults for each MiB | 131; 79; 84 | 8; 10; 6 |
| Its peak, MiB | 336; 435; 421 | 450; 494; 362 |
| The servers' CPU-s/GiB | 5.12; 5.14; 5.27 | 4.60; 4.55; 4.85 |
| 128 ranks at 16+4, in turn: writes that went through temporary files, of 4,096 | 1,816; 1,742; 1,497 | 0; 0; 0 |
| and the mount's CPU-s/GiB then | 2.72; 2.47; 3.04 | 2.14; 2.08; **4.65** |

In that last run the mount grew to 2.1 GiB, and took 70 faults for each MiB. With only the encoder and the heap changed, two runs in turn gave 1.87 and 1.73 against 1.87 and 2.07.

## The passes over a byte

| | before | now |
|---|---|---|
| From the caller into the reader's buffer, by the kernel | copy | copy |
| If the stream's backlog is full | copy | |
| Into the stream's record | copy | |
| Into its fragment, with its checksum and parity | copy, from cold memory | copy, from the cache |
| For spare seats | one cold pass for each seat | one cold pass for all that leave together |
| Through the cipher, and into the socket | two copies | two copies |

**A write goes straight into its fragments** (`layout/src/encoder.rs`). A whole block and its parity do not depend on where the record ends, so the encoder need not know that. A record that ends very short is encoded again, which also decides whether it is narrow.
Relative to the cipher, whose work did not change, `memmove` fell from 0.93 to 0.31 of it. The cost is that parity and checksums now lie within the caller's `write`.

**Wrong guess: that parity needed wider vectors.** The 9% in the profile was the kernel for one or two columns, and a record's four parity columns took 1.7%. The 9% was spare seats, each of which fetched the whole record from memory again.
With one pass for them all, the parity of spares fell from 0.58 of the cipher's time to 0.36. The library has GFNI on 256 bits and no AVX-512, which could save at most half of the 2 to 3% that is left for hot parity.

**A write waits before it arrives.** The kernel's buffer must be free before a reader takes the next request, so a write that found its stream's backlog full was copied. It also counted 2.25 MiB against a budget of 72, so the 33rd such write went to a temporary file.
Now the answer to the write *before* waits for room, for half a second at most, and the bytes stay in the program. No rule for accepting a write has changed. Writes that wait for a claim or for the streams' memory are still copied, so with write-behind their budget is a thirty-second of the node's memory, up to 1 GiB.

## The heap is the pool

The C library's heap gave memory back every ten seconds, and whenever 128 MiB were free at its end. A mount took 25 to 65 page faults for each MiB.

| Option | Mount: faults/MiB | peak MiB | Servers: faults/MiB | Verdict |
|---|--:|--:|--:|---|
| As it was | 57 to 67 | 457 to 497 | 18 to 22 | |
| The whole heap in huge pages, by `GLIBC_TUNABLES` (another sitting) | 0.6 to 1.5 | 487 to 527 | 3 to 5 | It needs glibc 2.35 and a variable in the environment, and idle daemons grow too. |
| **Huge pages beyond the heap's first 32 MiB, and no trimming while data flows** | 6 to 7, once 28 | 455 to 576 | 14 to 20 | Kept. It is 30 lines, and serves reads and servers with no new interface. |
| A pool by size class, last in and first out ([the throwaway](buffers-pool.c)) | 0.7, once 30 | 615 to 709 | 6 to 11 | Its mount took 1.11, 0.90 and 0.97 of the kept option's CPU, and its servers 1.07, 0.88 and 0.86. It needs a third more memory, and a bound and a way to shrink were still to be written. |

These runs are so short that most of the remaining faults are first touches, in each server's first 32 MiB too. In the runs marked "once", the kernel probably had no huge pages to give. Where huge pages are set to `always`, a daemon refuses them all, and only the change to trimming acts.

**A mistake:** with steps of 32 MiB, `calloc` cleared the readers' four buffers of 16 MiB, which had stayed untouched before. An idle mount grew from 60 MiB to 110, and the peaks on this page include that. Such blocks are now zeroed by dropping their pages.

One core, in CPU-s/GiB, with small pages and with huge ones: a copy into cold memory takes 0.057 and 0.046, and scattered into fragments 0.075 and 0.057. The cipher takes 0.10 from cold memory with either, and 0.06 from the cache.
Prefetching saved at most 0.01. Stores that bypass the cache took 0.032 with huge pages, but the checksum and parity would then need a second, warm copy. So **all our passes together cost about a third of a second on an idle machine,** and less than that is left to gain there.

## Not built: a *plain* state for an open file

The idea was that a write would test one word, and skip the hooks for mappings, appends, sizes and failed writes. With 8 ranks in calls of 8 KiB, the mount spent 5.5 CPU-s/GiB:

| | share |
|---|--:|
| The kernel, in the readers. Three fifths of that are waking the caller and being switched out for it | 54% |
| Our code in the readers: parity, checksums and the copy | 4% |
| The rest of our code in the readers: the hooks, the stream and `fuser`. No hook has 0.4% | 12% |
| Sending | 23% |

So skipping every hook would save a twentieth, and each feature would have to end the state correctly. Only fewer wake-ups would matter: FUSE over `io_uring`, which this kernel has switched off, or streams in the preload library.

## Left as it was: the number of threads

Beside the default of two, a mount with `--threads 1` took 0.84 to 0.91 of the CPU, but wrote 0.72 to 0.80 as fast, and its servers spent 1.15 to 1.54 times as much. With `--threads 4` it took 0.86 to 1.01, and got more of the shared cores. Only separate machines can choose among those.

## What stands in the way

In calls of 1 MiB the kernel has 55% of the mount's samples: TCP with the loopback's receiving side and BBR's timers, the copy from the caller, and wake-ups. The cipher has 11%, and our other passes 13%. About 17% is code that runs for each message, and is flat.
