# What a fragment costs its server

## The problem

A server spent about 290 µs on each fragment of a 1 MiB call, where a bare probe spends 44. On separate machines with three slow servers, a third of a server's packets were to and from its peers.

One profile of `26d8db26`, with 22 servers and 20 mounts on a busy virtual machine, without link-time optimisation. The disk has ext4 with no journal, so a growing log syncs twice. A commit held 3.6 fragments.

| | share of the servers' CPU |
|---|--:|
| writing and syncing the log and its receipt | 22% |
| receiving, and sending the reply | 20% |
| decrypting and checking | 8% |
| copying into the batch, with its sum and parity | 7% |
| storing the write | 10% |
| applying its mark | 9% |
| decoding, the gate, tokio, checkpoints, voters and the rest | 24% |

A write and its mark take 33 µs in a loop ([the index](index.md)). The rest is code that runs cold, and costs that come with each commit. So typed entries in the log could save at most a fifth, and were not built.

## The result

64 servers and 64 mounts on a quiet virtual machine of 32 cores, with thin link-time optimisation. Three runs in turn, each of about a second. The figures are the servers' CPU-s/GiB.

| | `26d8db26` | with the changes below | also profile-guided |
|---|---|---|---|
| 1 MiB calls | 7.3; 7.6; 6.7 | 6.2; 6.2; 6.9 | 5.4; 5.4; 5.5 |
| the disk's writes for each MiB of those | 31; 29; 33 | 18; 18; 18 | 16; 18; 17 |
| overwriting them | 8.6; 8.7; 8.6 | 7.4; 7.7; 7.9 | 7.0; 6.6; 7.3 |
| 16 MiB calls | 5.2; 4.7; 4.7 | 5.1; 4.5; 4.5 | 4.1; 4.1; 4.3 |
| 64 KiB calls | 44; 46; 41 | 36; 37; 41 | 32; 32; 40 |
| reads of 1 MiB | 8.3; 7.4; 7.3 | 7.9; 7.3; 7.4 | 6.6; 8.0; 7.3 |

The rate of 1 MiB calls stayed near 1,000 MiB/s. That of 64 KiB calls rose from 214 to 284. Only the overwritten file was read back.

**A lone writer of 1 MiB calls got slower:** 97, 166 and 156 MiB/s, against 193, 185 and 192. In these runs the log was written ahead of batches of up to 128 KiB, which doubles that writer's bytes. The overwrite's
deferred sweep may also have run beside it. The limit is now 64 KiB, which leaves that writer out. That was not measured again, and calls of 64 KiB may have lost some of their gain.

## Each change

| change | by itself |
|---|---|
| **Large writes are gathered too** while commits queue (`wal/coalescing.rs`) | A variant with the same longest pause took 6.6, 7.1 and 7.0 against 10.4, 8.1 and 7.5. The host throttled the disk during the 10.4. A limit of 3 ms gained little. The rule allows for a batch's own bytes, or it would idle a disk that is merely full of work. |
| **The log is written ahead of larger batches** (`wal/prealloc.rs`) | With a limit of 256 KiB, calls of 64 KiB took 52, 49 and 40 against 75, 52 and 46, with half the disk's writes and 60% more bytes. Calls of 1 MiB got dearer, so the limit is lower. |
| **The code lies in huge pages** (`cli/src/huge_pages.rs`) | 1 to 11% in six phases, on a third of one cluster's servers; about 7% on the whole. A daemon shows about 10 MiB more resident memory, which all daemons share. |
| **Marks are applied in batches** (`store/src/mark_queue.rs`), **sweeps and checkpoints wait** during a burst (`engine/src/bursts.rs`), a step decodes a row once, and a batch is laid out in one pass | Not measured singly. With the first two changes they saved 8% of 1 MiB writes and overwrites side by side, and nothing at 16 MiB. |
| **Commits are spaced** by the writers' latency (`wal/spacing.rs`) | Not measured singly. It is for separate machines, where a call took 90 ms and its commit 5. There a first version, which went by the least latency, took a slow commit for a lull, and stopped for 32 commits after any read, often fell from 10 ms back to 2. A server alone cannot tell that from a few writers who wait only for it, so each write names its latency. |
| **Profile-guided optimisation** (`packaging/build-profiled`) | The last column. Mounts gain about 7% at 1 MiB. It is not the default build, because it needs FUSE and `llvm-profdata`. |

## Traffic between servers

A writer's marks wait for its slowest member. After 2 s every member then polled every other, so a record was examined 400 times at 16+4. And a member that read a mark from a peer's log
knew no holders, so it sent that header back to all 19. That loaded the slow server most.

Now the members of a busy group wait in turn, and the first to count sends the others the marks. A page names its records' holders. A busy server gives its news every 2 s, so that the answers share packets.
With 24 servers, of which one was capped at 8 Mbit/s, 1.7 GiB cost a server 637 segments to its peers instead of 1,759 (one run each, over four servers).
The slow member still gets each missing header from every peer.

Each pair of idle servers also ticked every second at both ends, and sent a sign of life every other. A connection with only long polls now rests for 8 s after each sign.
So a peer that dies silently is noticed within 21 s instead of 13, unless it is asked something. 128 idle servers took 0.41 cores and sent 7,700 segments a second, against 0.67 and 19,600 (one run each, on a busy machine). A run with 256 servers did not finish within 200 s on a machine at a load of 370, which was not traced. Idle traffic still grows with a server's peers, of which there are 380 at most.

## What failed

- **Huge pages for the heap** gained about 2% beyond those for the code, for 20 MiB more.
- **Always committing on another thread** cost a tenth more or worse.
- **No receipts,** which is unsafe, would save about 7% of the CPU and gain up to a fifth in rate. XFS and journaled ext4 need none. Recycled segments do not help a cluster that is still filling.
- **Index pages are still written wherever one is free.** With 512 ranks a checkpoint rewrites most leaves of the file's records, which probably explains why the disk's requests rose by a quarter during a full-size run.
- **We first let every sweep wait.** A deleted file's records wait for a burst too, and the two waits together broke the promise that space is back within a minute.
