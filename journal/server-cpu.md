# The CPU of a storage server

The aims, against `bee9bf8`, were 0.65 times the daemons' CPU for calls of 1 MiB, and half for unbuffered small calls.
**The work on the servers alone met neither.** Small calls fell to between 0.64 and 0.77, on a saturated machine. Large calls only won back most of
what had been added since `bee9bf8`.

The rig has 20 servers, 16 mounts and 64 ranks at 8+2, uncapped, on one virtual machine of **8** cores, which they saturate. CPU is in seconds for each GiB.
The machine's host was shared, and one binary's runs differ by up to half. So small gains were judged by ratios that such noise leaves alone: the servers'
CPU over the mounts', and user time over system time. The variants are in the commit "Try a hashed overlay and other ways to commit, behind variables".

## Where it went

| share of the servers' samples | 1 MiB write | 1 MiB read | 8 KiB write |
|---|---|---|---|
| sockets | 24% | 31% | 17% |
| the disk, its interrupts, and handing commits to a thread | 12% | 14% | 26% |
| copying, authenticating and summing bytes, outside the kernel | 16% | 14% | 6% |
| page faults | 7% | 2% | 1% |
| tables, tokio, the allocator and the rest of our code | 41% | 39% | 50% |

The last row is flat, and seems to be mostly cache misses. A server wakes for about one fragment, after a hundred other processes have had the core.
A commit of 8 KiB writes held four or five fragments, although about 32 were under way for each server.

## The result

Three alternating runs, in order. "After" has none of the changes that were made to the mount at the same time. The large calls were read back and compared, through other mounts that had not been restarted.

| | `bee9bf8` | before | after | after, over `bee9bf8` (medians) |
|---|---|---|---|---|
| 8 KiB: MiB/s | 24; 38; 33 | 25; 30; 31 | 44; 60; 56 | 1.70 |
| all daemons' CPU | 218; 143; 174 | 226; 199; 190 | 147; 102; 112 | 0.64 |
| servers' CPU | 144; 97; 117 | 145; 128; 123 | 84; 58; 63 | 0.54 |
| 47,008-byte records: MiB/s | 147; 201; 171 | 157; 166; 179 | 218; 298; 259 | 1.51 |
| all daemons' CPU | 37.9; 29.0; 34.2 | 37.9; 35.3; 33.0 | 29.0; 21.1; 25.5 | 0.75 |
| 64 KiB: MiB/s | 204; 279; 223 | 210; 212; 264 | 298; 366; 372 | 1.64 |
| all daemons' CPU | 28.1; 20.6; 25.8 | 28.5; 28.6; 22.8 | 20.6; 16.6; 17.1 | 0.66 |
| 1 MiB write: servers' CPU | 1.86; 1.67; 1.70 | 2.26; 1.85; 2.12 | 1.89; 1.76; 1.75 | 1.04 |
| 1 MiB read: servers' CPU | 1.88; 1.68; 1.72 | 2.19; 2.20; 1.87 | 1.77; 1.80; 1.80 | 1.05 |

A later sitting had the mount's changes too, without link-time optimisation. All daemons' CPU over that of `bee9bf8`, in medians of three, was 0.77 for 8 KiB calls,
0.74 for interleaved records, 1.00 for large writes and 0.95 for large reads. One further run of each small size was read back and compared. A server
peaked at 61 MiB there, and at 177 MiB when it alone was flooded with fragments of 512 KiB.

- **A pause before each commit** (`engine/src/wal/coalescing.rs`) is nearly all of the gain for small calls. It cuts commits to a third, and replies then share packets, which spares the mounts too.
- **A mark scans nothing** if its chunk was written in sequence, and **a row that is inserted and deleted** between two checkpoints reaches neither the row log
  nor the index. Together they saved 4 to 8% of the servers' user time.
- **A long read is sent from where the disk put it.** Copying fell from 6.9% to 2.1% of the samples, and checksumming, which now meets the cold bytes, rose by 1.5%.
- **A large batch's memory is mapped once.** Page faults fell from 6.7% to 2.3%.
- Each thread keeps one read-ahead buffer for its connections. That was not measured by itself.

## When to pause

A pause is free only if the writers would have been queueing anyway. A fixed one of 3 ms took four ranks from 23 MiB/s to between 8 and 15. So it grows with the writers in a batch,
and with the time by which commits exceed a multiple of the fastest recent one. That is how delay-based congestion control sees a queue.

**A wrong guess: that twice the fastest means a queue.** Five servers at 2+2, with 40 ranks, leave a third of the cores idle and already commit 15 fragments at a time.
Their commits average 2.5 times the fastest, so they paused, and lost a fifth of their speed for almost no CPU. The saturated rig averages 6 times. At a multiple of 4 the first hardly pauses.

So **a machine with idle cores gains much less.** Those five servers, against `bee9bf8`:

| | `bee9bf8`: MiB/s | CPU | after: MiB/s | CPU |
|---|---|---|---|---|
| calls of 2 KiB | 29; 28; 29 | 186; 187; 183 | 25; 29; 33 | 183; 164; 138 |
| calls of 16 KiB | 241; 236; 246 | 21.8; 21.7; 21.0 | 198; 212; 244 | 22.4; 21.1; 18.5 |

The rig of 20 servers was not run on 32 cores, where it lies somewhere between the two.

## Did 64 KiB writes get slower?

On 32 cores they had fallen from 525 to 354 MiB/s. On 8 cores, before this work, three sittings gave 1.06, 0.89 and 0.95 times `bee9bf8`, so that fall was not reproduced.
But one difference repeats in every run: the disk is given a fifth more bytes (2.15 for each byte written, against 1.78), and a third more with eight ranks.
Those are the second copy of each batch's changes and its block of parity ([engine-damage.md](engine-damage.md)), which cost the same however small the batch is.
Where the disk is the limit, that would explain a part of the fall. Larger batches have brought it back to 1.83.

## Tried, and left out

Most of these are one to three runs, so "no gain" means none above about 5%.

| | result |
|---|---|
| A hash table for the overlay, sorted only for tables that are scanned | The same share of the profile. It traded misses in a tree for misses in a table. |
| jemalloc, tcmalloc, the C library's allocator, and mimalloc that never purges | No gain. We had guessed that a last-in, first-out cache would keep memory warm. |
| `SCHED_BATCH`, for servers or for mounts too | A tenth fewer context switches, and no gain. |
| Zeros ahead of batches of up to 128 KiB | A fifth fewer disk requests, a third more bytes, and about 3% of the servers' CPU. |
| Committing on the runtime's own thread | 3% of the servers' CPU, once commits are few. A hung disk would then stop the heartbeat that reports it. |
| A pause of up to 5 ms, with no wake-up during the commit | Up to a tenth of the servers' CPU, and no speed. A first read would wait that long. |
| Sleeping through the commits of large writes too | 6% of the servers' CPU. A real link would stand idle meanwhile. |

Not built:

- **Committing through `io_uring`.** The kernel hands a sync to a thread of its own, so this can save no more than committing in place did.
- **Receiving straight into the batch, and dropping its checksum or its parity.** The copy is 5% of a large write on a server, and the other two about 2% each. A fragment would
  hold its place in the log before it had arrived or been authenticated, and the other two are what repair a bad sector in the last batch.
- **Cheaper empty fragments.** They already skip the blob and its row. What is left is the message and the commit, which only the protocol can spare ([small-records.md](small-records.md#not-built)).
- **Following the header log** needed nothing: with every member a holder, no peer is woken.

## Cores and disks

These are the MiB/s of 128 KiB fragments on one machine, with directories in memory: the median of three runs, and the worst. They were recorded at `03c346b`, when a write took one round.

| cores | processes | `--threads` | write | read |
|---|---|---|---|---|
| 1 | 1 | 1 | 590 (502) | 1,770 (1,371) |
| 2 | 1 | 1 | 865 (655) | 2,245 (1,831) |
| 2 | 1 | 2 | 914 (722) | 2,657 (2,524) |
| 2 | **2** | 1 | **1,295** (1,042) | **3,160** (3,114) |
| 4 | 1 | 1 | 835 (780) | 2,317 (1,911) |
| 4 | 1 | 2 | 913 (896) | 3,832 (2,965) |
| 4 | 1 | 4 | 934 (725) | 3,990 (2,767) |
| 4 | **4** | 1 | **2,021** (1,861) | **5,057** (4,672) |
 They are from `stripeline flood`, in the commit named above, which sends fragments to one server alone.
On four cores, four processes wrote 2.2 times as much as one process with four threads, and read 1.3 times as much. With fragments of 8 KiB it was 2.8 and 2.3 times, in one run,
and four threads wrote no more than one, at half as much CPU again. So one process does not serve several disks, and the default stays at one thread.

A second thread speeds up large reads by two thirds, but a server cannot tell from its cores whether it shares them with others. Moving connections to further threads only while the first is
saturated would serve both cases. It was not built, because the division of a server's time among users (`store/src/qos/shares.rs`) counts on one thread.
