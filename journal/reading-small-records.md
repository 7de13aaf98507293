# Reading a file of small records

## The problem

A file that was written in small unbuffered calls has one record for each call. Its restart ran at 0.09 of the rate of a file written
in 1 MiB calls (8 KiB) and at 0.39 (64 KiB), even with read-ahead, and it fetched 1.30 times its bytes. **The bytes are now about at their bar of 1.15. The rates
still miss theirs:** the one design that raised them slows the checkpoint, and was taken out again.

All figures here are from one virtual machine with 8 EPYC cores and one disk, 20 servers at 8+2, 16 mounts, 64 writers and 48 readers. Files of 0.4 to 2 GiB were read
within seconds, through fresh mounts, and every byte was verified. Runs of the same binary differed by up to a quarter.

## Where the time goes

**A wrong guess:** that it went on headers, which all eight members that a reader asks must scan, encode and send. That is at most 4 of the 20 CPU-s/GiB.
Most goes on disk reads. An unaligned record of 8 KiB has three data fragments, and a server's log holds them in order of arrival, between those of 63 other ranks.
So each MiB takes 440 disk reads (136 at 64 KiB, and 16 at 1 MiB), at about 16 µs of CPU each, mostly in the kernel. No two that a lookup needs are near each other, so
there is nothing to merge. Submitting them in batches, or twice as many at once, gained nothing in five rounds. The 115 and 485 MiB/s of the larger machine are 51,000 and 66,000 reads a second, which suggests that its one disk was the limit there.

## Bytes: kept

- **Headers are sent as differences** (`protocol/src/sighting_list.rs`): 16 bytes for each record and member, instead of about 65. A guest's records each have another
  writer id, so they are still sent whole. One list with digests from the other members would save 1.5% more, and needs a second round whenever they differ.
- **Parity is a poor detour for small records.** A reader evens out the load by taking parity in place of data from a busy server. But a small record's parity fragment is as long as its
  longest data fragment, and with two detours both are sent where one would do. Switching detours off took the ratio from 1.26 to 1.17. A file whose last read met
  small records now takes one only around a server that is four times slower.

## Packing: built, and reverted

The commit `1468b1b`, "Pack a chunk's small fragments together on disk, and read them as one", keeps a copy of each fragment of up to 20 KiB in memory. Once a chunk has 128 KiB of them, the server appends them
to its log again, side by side, and frees the first copies. No other server is involved, and a lookup then needs one or two disk reads.

Three builds ran in turn, three times each. The figures are MiB/s, as the median (and the range). The last two builds also have other work on the write path, so
only they can be compared for writes. The slabs of the 8 KiB rows are 8 MiB, which doubles the share that read-ahead fetches in vain against slabs of 16 MiB.

| | before | with the two changes above | with packing too |
|---|--:|--:|--:|
| 1 MiB calls: read | 1,739 (1,706 to 1,940) | 1,968 (1,809 to 2,096) | 1,988 (1,938 to 1,997) |
| 64 KiB calls: write | | 366 (350 to 418) | **297** (296 to 301) |
| 64 KiB calls: read | 646 (344 to 882) | 809 (763 to 831) | 1,311 (1,003 to 1,419) |
| 8 KiB calls: write | | 50 (48 to 60) | **47** (42 to 52) |
| 8 KiB calls: read | 225 (159 to 279) | 302 (297 to 338) | 680 (643 to 750) |
| the same: bytes fetched, over the file's | 1.36 (1.36 to 1.37) | 1.16 (1.14 to 1.17) | 1.12 (1.11 to 1.13) |
| the same: disk reads for each MiB | 440 | 421 | 33 |
| 8 KiB calls, capped at a raw 477: read | 310 (246 to 318), partly compacted | 278 (153 to 324) | 363 (357 to 365) |

It was reverted because every checkpoint is written and few are read, and here it loses about as much time in one write as it saves in one read. On a disk that is short of
reads a second, the balance would be different: `git revert 364e481 4a44fac` brings it back. **A wrong guess:** that it would cost the writer 2 to 5%. That is about what its own functions take in a profile. But every byte
is also written twice, and each hole that is punched over the first copies holds the log's file lock against a commit. The commit "Punch no holes in the log's active
segment while commits keep coming" removed part of that, and was reverted with it.

A fragment that can move needs care: a fetch that waits while the old place is swept must not answer `Missing`, which a successor takes as proof of a loss. The commit has a test for that.

## Compaction

Records of 8 KiB waste room, so their chunks are compacted once the writers stop. The 128 chunks of a 512 MiB file were all done between 5 and 15 s after the write, for
about 46 CPU-s/GiB in the servers, which is 0.4 of what writing them had cost there. The file then read at 0.50 of the 1 MiB rate (one run). A file that was written in 1 MiB calls reads at 0.65 in 8 KiB calls there.
Compaction moves about 2.4 times the file's bytes into the servers. So by arithmetic, 8 GiB a server on links of 200 Mbit/s would take 14 minutes, if the clients are quiet. That was not run.

**Compaction can also run during the checkpoint.** A server takes its clients for quiet below 1/32 of the highest rate that it has lately seen (`store/src/qos/pace.rs`), and a checkpoint in 8 KiB calls
can be that slow beside an earlier one in 1 MiB calls. Three such runs wrote at 18 to 28 MiB/s, a little over half the usual rate of their builds, and their restarts took only 116 to 254 disk reads
for each MiB. Compaction is inferred from that: its counter was not read.
Each request of a client now counts as at least 8 KiB. The gain was not measured by itself.

Records of 64 KiB or 47,008 bytes waste too little, and **are never compacted**. Their restart stays as it is.

## Not built

- **Packing from the disk, once the clients are quiet.** It would cost the checkpoint nothing, and would help a later restart of 64 KiB records. It doubles the wear on the disk for files that are seldom read.
- **Compaction by the writer,** which still has the bytes. It sends them a second time, during the checkpoint.
- **Reading wide stretches of the log into a cache.** Readers do not come in the order of the writers, so the cache would have to hold most of the checkpoint.

## Random and interleaved reads

**Both still miss their bars.** A cluster of `bee9bf8` and one of this code stood side by side, and were read in turn, five times each:

| | `bee9bf8` | now | ratio |
|---|--:|--:|--:|
| random 4 KiB reads a second, one reader | 2,665 (1,991 to 3,251) | 2,491 (1,995 to 2,981) | 0.93 |
| the same, 15 readers | 13,791 (12,141 to 17,760) | 11,270 (10,371 to 14,841) | 0.82 |
| interleaved 47,008-byte records, MiB/s | 269 (225 to 325) | 245 (225 to 293) | 0.91 |
| the same, after buffered writes | | 237 (227 to 302) | 0.88 |

Half an hour earlier, a build with packing gave 0.92, 0.98, 0.94 and 0.94 in the same test, so the noise is as large as the loss.

Buffering is not the cause: in both sittings the file read as fast, within 4%, whichever way it was written, with the same disk reads. Neither kind of read uses read-ahead. Each is three or eight
lookups, and all the time goes on the fixed cost of a request. The profiles of both commits are flat, and have the same shape. Our own code has a larger share now, most likely for
authenticating each message and for users' shares, but no single function accounts for it.

## Open: compaction slows a long checkpoint in small unbuffered calls

On the quiet machine of 32 cores, the sweep's unbuffered 8 KiB calls wrote 31 MiB/s at `b657067`, against 68 at `bee9bf8`. That followed the change which counts small requests toward a burst,
so **that change did not cure it**. On a noisier machine of that size, one run each:

| 8 KiB calls, MiB/s | write | its restart |
|---|--:|--:|
| After the sweep's earlier cases: `bee9bf8` | 57 | 54 |
| now | 45 | 198 |
| now, with no pause before commits | 41 | 174 |
| **now, with compaction switched off** | **67** | 126 |
| On a cluster that had been loaded for only a few seconds: now; without compaction | 65; 66 | 109; 133 |

So compaction is the likely cause. The cases follow one another with no lull, the load outlasts the 45 s of a burst, and background work then gets most of what is left of the peak rate.
That share is counted in bytes, though compacting small records costs mostly disk reads and CPU. A real checkpoint in such calls outlasts a burst by itself. Why `bee9bf8` suffers less was not traced.

Two fixes were considered, and neither was built. Compaction that is not urgent could wait until clients are quiet, but a busy cluster would then never reclaim that space. Or it could wait until
the *file* has been left alone, but the simulator would then compact far less often beside writes, and would need another way to reach those races. The second looks right.
