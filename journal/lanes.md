# One storage server on several cores

## The problem

A server did all its sockets, decryption, checksums and tables on one thread, and a second thread copied and summed every fragment again before the disk could start.
With fragments of 256 KiB it wrote a third of what a bare probe writes on the same two cores, for 2.3 times the CPU. `--threads 2` gained a tenth and cost a quarter more CPU.
A queue of 2,400 writes, or a second user who wrote ten times a second, took another 40%.

## How it was measured

`bench/ceiling/run.py` starts a cluster at 16+4, and floods one server over loopback: 96 connections with 4 offers each, encrypted, each with the mark of the one before.
The *probe* receives, decrypts, checks, adds parity and writes, with no index and no rules. Unless a row says otherwise, the log goes to a stand-in that sleeps as a drive of 7 GB/s would (`drive.c`).

**The server had two cores, and the flood and the other 21 daemons had two more.** They were virtual cores of an AMD EPYC whose other 28 were compiling, at a load of 60 to 230. Runs of one build differ by up to
a half in rate and a quarter in CPU. So builds took turns, and only large differences mean anything. The release builds had no link-time optimisation. Four cores for the server were not measured.

| Fragments of 256 KiB | MiB/s, each run | CPU-s/GiB |
|---|--:|--:|
| Before | 1,931; 1,665; 1,628 | 0.76 |
| With the new line, on one thread | 2,031; 2,077; 1,811 | 0.69 |
| Also the gathered commit | 1,800; 2,215; 1,871 | 0.71 |
| Also no second sum | 1,907; 1,949; 1,896 | 0.57 |
| **Also lanes, with no flag** | **3,046; 2,520; 3,066** | **0.62** |
| The probe | 5,001; 4,787; 5,360 | 0.33 |

The middle rows are one build with temporary switches, and the second also has the aligned buffers. **The gathered commit gains nothing by itself,** because the commit still reads every cold byte to sum it. With the sums moved too, the pair saves a sixth.

| Other shapes: MiB/s (CPU-s/GiB) | before | now | the probe |
|---|--:|--:|--:|
| Fragments of 64 KiB | 946; 907 (1.29) | 1,484; 1,486 (1.10) | 4,055; 4,857 (0.45) |
| 2,400 writes queued | 1,004; 1,064 (1.16) | 2,038; 1,562 (1.08) | 3,732; 4,344 (0.48) |
| A second user | 1,025; 1,198 (1.05) | 1,662; 1,193 (1.07), with the window that was [taken out](#the-second-user) | 4,786; 4,656 (0.41) |
| Four writes at a time | 629; 747 (0.99) | 712; 701 (0.95) | 1,754; 1,875 (0.58) |

So the server writes 0.6 of the probe's rate, where it wrote 0.33, for 1.9 times its CPU, where it took 2.3. The aims were about 0.7 and 1.3, and that the hard shapes keep 0.9 of the rate. They keep 0.6 and 0.5. **None of those was met** by these changes. [The second user](#the-second-user) has been dealt with since.

## What was built

### A gathered commit

A bulk of 32 KiB or more is received onto a block of memory. The log places a blob that is at least 64 sectors long on a sector, and one `pwritev` takes its whole sectors from where they are. Its last few bytes,
short blobs, headers and changes are still packed into one buffer.

| Option | Verdict |
|---|---|
| Align every long blob to 4 KiB | A fragment of 64 KiB has 64 bytes of checksums more, so 6% of the log would be gaps. |
| **Align to the disk's own sector, from 64 sectors on** | Gaps are under 1.6%, and 0.1% at 256 KiB with sectors of 512. Where the kernel does not say (before Linux 6.1, tmpfs, btrfs), the sector is taken to be 4 KiB, so only fragments from 256 KiB on are spared the copy. |
| Place a blob to match its address in memory | It wastes half a block on average, and a simulation would depend on addresses. |
| A pool of receive buffers | Not built: [the heap serves as one](buffers.md#the-heap-is-the-pool). Page faults were 7% of a short run, and gone from the top of longer profiles under a steady flood. On separate machines, clearing new pages was 6% of a server. The C library's allocator is about 2%. Huge pages would make pinning cheaper on a real drive, which the stand-in does not show. |

The format did not change. Gaps between blobs were always legal and summed as zeros, so replay, the stamps and `testing/model/tears.cc` stand as they were. A unit test shows that the disk gets the same bytes whether a blob is copied or not.

### No second sum

A batch has a CRC-32C over all its blobs. A sound fragment's CRC does not depend on its data at all: bytes followed by their own CRC always sum to the same value, and the seal's mask changes that by a known amount.
So `layout/crc.rs` computes it from the salt, the seat and the length, and combines the results. The parity block is taken right after the check, while the fragment is in the cache.
The batch's checksum now also covers the time between that check and the write.

### Lanes, and one lock for all state

| Option | Verdict |
|---|---|
| Tokio's multi-threaded runtime, as `--threads` was | The store's code then interleaves between any two locks, which the simulator never does. |
| Lanes hand each request to the home thread | Not built. It costs a wake-up for each request unless home is saturated. |
| Lanes wait for one lock | Built first. Each lane made 6,500 `sched_yield` and 1,460 `futex` calls a second for 5,400 fragments. |
| **A lane leaves its step for the holder of the lock** | Those fell to under 100 and about 450. The gain in rate was within the noise. |

Every poll of an ordinary task takes the same lock, so code between two `await`s is as atomic as on one thread. The only new interleaving is that a request's first step may be late, and the simulator makes a tenth of them so.
It does not run `host/lanes.rs` itself, which has tests with real threads.

Connections stay on the home thread until the process uses 0.7 of a core, and half of that is outside the lock. They then move, with their sockets, and come back when the load falls. A lightly loaded server therefore starts no thread, and still commits in place.

### A line that ends

**Wrong guess: that lanes alone would help.** They made the server slower, 1,840 MiB/s against 2,380 on one thread, with a third of its cores idle. Only 100 of the 384 writes were in sockets. The rest stood in the user's line.
Even a lone user waits for a turn after 20 ms of work. Each waiter then woke the next, in another task and often on another thread, and newcomers may not overtake, so the line never ended. One task now serves the whole line (`store/qos/line.rs`).

## The second user

Beside another user, a writer could have 4 MiB in the disk's queue. With 64 MiB the rate went from 1,230 and 1,500 MiB/s to 2,350 and 2,880, so that window is the cause. But it also bounds the other user's wait on a slow disk.

**Wrong guess: that the window could follow the disk's rate.** [`disk-window.patch`](disk-window.patch) sizes it to 4 ms of the log's measured rate. It gave 1,662 and 1,193, which is no clear gain. Probably a small window makes small commits, which make the disk seem slow.

Two changes did work. The writes that wait for the window stand in **one line, which one task serves** (`gate.rs`), where each had a future in its connection's task. And **the window follows the time that writes spend in it** (`disk_window.rs`): it grows up to 32 MiB while that is under 8 ms. One build with temporary switches, on two cores:

| Beside a second user | MiB/s | CPU-s/GiB | That user's writes, ms: median | longest |
|---|--:|--:|--:|--:|
| Neither | 1,368; 1,764 | 0.97 | 34; 27 | 48; 36 |
| The line alone | 2,143; 2,295 | 0.67 | 21; 19 | 46; 31 |
| The growing window alone | 2,040; 3,152 | 0.64 | 25; 18 | 66; 31 |
| **Both** | **2,845; 3,485** | **0.54** | 21; 20 | 39; 39 |
| Both, with 16 ms | 2,938; 2,903 | 0.60 | 25; 28 | 42; 40 |
| With no second user | 2,762; 2,996 | 0.65 | | |

So the server keeps its whole rate. The second user's wait is mostly for the memory that all mounts' requests share, and did not grow. A user who does not wait there may now wait about 8 ms for a fast disk, where 4 MiB took less. On a disk below 500 MiB/s the window stays at 4 MiB.

## What it may cost small writes

Ten servers at 8+2 and two mounts shared four cores, with their data in memory, and eight ranks wrote. No server started a lane. In calls of 1 MiB, the medians of four runs were 0.37 s before and 0.35 now.
**In calls of 8 KiB, the medians were 5%, 21% and 6% longer** in three sittings of 4, 14 and 12 runs. But the two binaries had been built differently.

Like builds then ran at once on the same cores (`bench/ceiling/mount.py --together --verify --code 8+2 --call 8KiB`). The figures are the servers' CPU, as a ratio:

| | each run |
|---|---|
| With lanes, over the same build with `--threads 1` | 1.07; 1.01; 1.00; 1.02 |
| With lanes, over `651906b3` | 1.08; 1.00; 1.08; 1.06; 1.02 |
| The same a day's changes later, with those below | 1.06; 1.12; 1.10; 0.95; 1.12 |

**Wrong guess: that the state lock was the cause.** The profiles of the run with 1.02 differ in many small things: the lock and the boxes 0.6%, the stages' histograms 0.4%, combining checksums 0.3%, and reading the process's CPU clock 0.3%.
An idle server no longer reads that clock. Two other changes should help such calls: a scan of an empty span of the tables allocates nothing, and [the watchdog is no longer woken](watchdog.md#measured) by each request.
**The last row shows no gain, so the aim of 1.05 is missed.** The extra time is in user space, spread over every layer of a request, and no function adds more than 0.4%.

## What stands in the way

- **The tables.** In a profile at 2,660 MiB/s, the kernel, the cipher, the checksums and the parity took 0.37 CPU-s/GiB, which is the probe's whole cost. The other 0.28, or about 65 µs a fragment, is tables, allocation and the store's own code, and no function has 2% of it. The typed index is the next step.
- **Deep queues.** With 2,400 writes, 600 MiB wait in sockets. The kernel's share of the server, without the copy, rose from 9% of its cores to 24%, and its own code's did not rise. On loopback the server also pays for the sender's side of each window that it opens, so real links must show how much of this is real. The line of held writes changed nothing here: 1,556 and 1,830 MiB/s, against 1,775 and 1,934.
- **Reads** encrypt and send on lanes, but check their blocks under the lock. They were not measured.
- **A guest's fragment** is checked under the lock, in its user's turn, because a hostile guest must pay for it.
- A request still allocates its buffer, its step and its parity block, and a frame is decrypted only once it is whole.

## What was kept

`spacing.rs` and `coalescing.rs` stayed at first. Switching spacing off changed nothing beyond the noise, at 256 KiB in any shape, or at 8 KiB on the real disk (231 and 197 MiB/s with it, 184 and 223 without). So it does not cause the loss with deep queues.
Without commits in place as well, that row was 224 and 332. But both exist for many lightly loaded servers, where [commits in place saved a sixth of the CPU](direct-path.md), and a flood cannot judge that. Spacing has never shown a gain. With 21 lightly loaded servers on a real disk, their CPU without it was 0.86 to 1.25 of that with it under write-behind (median 0.95), and 0.99 to 1.10 for synchronous calls.
So it has since been deleted, with `Write::usual_time`: [`spacing.patch`](spacing.patch) brings it back. Coalescing stays, because its pause is [nearly all of the gain for small calls](server-cpu.md).

**A mistake in the rig.** The first stand-in let receipts and directory syncs through to a shared ext4 with no journal, and that disk was then the limit of every build.

## What checks it

`engine/tests/engine/gathered.rs` cuts the power in a gathered batch, and spoils its blocks. `cli/tests/cluster/lanes.rs` runs real servers on three lanes. `STRIPELINE_THREADS=3` puts any other test's servers on lanes.
