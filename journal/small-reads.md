# Small and interleaved reads: bands, stretches and wake-ups

**None of this is merged, and every read bar is still missed.** [small-reads.patch](small-reads.patch) has the code, against `7c692985`. Bands look worth finishing. The other changes showed no gain in rate.

## The problem

Without trusted clocks, 8 KiB reads run at 0.69 and 0.77 of `60e3e56`. With them, `packed` reads at half the rate of `strided`, although its neighbouring ranks share a node.

## Where the time goes

**Untrusted clocks.** At 16+4 each read asks six servers for the time, where `60e3e56` asked five. The sixth is needed in case a copy of a frozen server runs (`copy_can_desert_a_read_quorum`), so it cannot be dropped.
By arithmetic it explains a ratio of 0.83 at most. The rest of the loss was not traced.

In one profile, switching and waking threads took 45% of the mounts' samples and 27% of the servers', and no function of ours took over 1%. Of the mounts' samples, the thread with the sockets had 43%, the read gate's listeners 24%, and the watchdog 6%.
The watchdog has nothing to do there, but it waits on the FUSE connection, so every request wakes it.

**Disk reads.** Each data fragment of a small record is one disk read. These counts are arithmetic, except for `8KiB` ([counted at 8+2](reading-small-records.md)):

| scoreboard row | disk reads a MiB | MiB/s | disk reads a second | at its bar |
|---|--:|--:|--:|--:|
| `64KiB` | 80 | 578 | 46,000 | |
| `strided` | 111 | 425 | 47,000 | 99,000 |
| `8KiB` | 440 | 121 | 53,000 | 213,000 |
| `packed` | 280 | 210 | 59,000 | |

All four come to about the same figure, which suggests that the one disk under all 64 servers is the limit. That disk was not measured by itself.

**Calls of 1 MiB.** In one profile of fresh mounts, wake-ups took 22%, page faults 9%, and the five passes over the bytes 20%. Those passes are the floor. Nothing was tried here, nor for a [lone reader](page-cache.md).

## What was tried

| change | for |
|---|---|
| **Bands:** a rank that fetches a stride ahead also fetches the adjacent records of its neighbours on the node, in one lookup. | `packed` |
| **Stretches:** once four small reads meet in 256 KiB of a server's log, it reads that whole and keeps it for 2 s. | `strided`, `8KiB` |
| A window over small records grows quickly only to 256 KiB, in place of 1 MiB. | `8KiB` |
| The gate's spare listeners park for a lone caller, and the watchdog does not wait on the connection. | untrusted clocks |

The builds of the mounts ran in turn, three times, with 22 servers at 16+4, six fresh mounts, and every byte checked. The machine's load was about 150 on 32 cores, and each run lasted under a second, so go by CPU.
**The changes were measured only together, and the servers had stretches in both columns.** So the gain of stretches is unknown.

| | MiB/s: before | after | CPU-s/GiB: before | after |
|---|---|---|---|---|
| `packed`, 48 readers | 334; 306; 343 | **842; 677; 676** | 18.2; 19.5; 17.9 | **6.7; 7.3; 6.7** |
| `strided`, 5 readers | 295; 241; 266 | 262; 228; 244 | 19.0; 20.4; 19.2 | 17.4; 20.1; 18.9 |
| `8KiB`, 5 readers | 141; 121; 110 | 133; 118; 94 | 26; 31; 33 | 22; 26; 27 |
| 8 KiB calls on large records, untrusted clocks | 43; 48; 43 | 41; 42; 44 | 82; 73; 75 | 78; 81; 81 |

The bytes received for each byte read fell from 1.17 to 1.03 for `packed`, and from 1.26 to 1.37 to about 1.25 for `8KiB`. Rates of `strided` and `8KiB` were a little lower in every pair.

**A wrong guess:** that fewer wake-ups at the gate would win back the loss with untrusted clocks. They may still help where cores are idle, which this machine could not show.

## What is left

- Measure each change by itself on a quiet machine, and stretches with 64 servers on one disk. The simulator's disks have no `try_read`, so it would not run stretches.
- Give bands a scene in the simulator, with a write that recalls part of one.
- A read that is answered with no future is not counted towards [its job's load](load-by-job.md). That was found by reading, and the patch has a fix with no test.
