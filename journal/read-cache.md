# The read cache

## The problem

A node kept nothing that it had read. Read-ahead's blocks ended after two seconds or at the last close, and followed only rising offsets. So each Python start fetched its modules again,
ranks that came 0.3 s apart each fetched their input, and a file that was read backwards in calls of 8 KiB cost 20 times the CPU of streaming it.

## What makes the bytes valid

| Option | Verdict |
|---|---|
| Renew read-ahead's watches | One session for each server and file. A writer would wait for a silent reader of any byte that it had ever read. |
| Key the bytes by the closed file's generation, size and stamp | **Wrong.** Stamps in different groups are ordered only by clocks, so an overwrite from a node with a slow clock can leave all three as they were. |
| A counter of writers in the inode | Sound, and the bytes would outlast a `chmod` or an election. It needs a new stored field and command. It is the next step if refetching after elections matters. |
| **Keep the bytes for as long as one lease on the inode lasts** | Kept. It needs no message and no change at the service. Any recall, lapse or new leader drops them. |

A client keeps its lease across its *own* changes, so those drop the bytes by hand. `testing/model/read_cache.cc` fails without that, and without each of five other rules.

**A closed file can still change.** A write fails, so the file's size becomes unknown. A truncate that keeps those bytes makes it known again, and the write can land afterwards. That is harmless to the size, which is all that
[closed sizes](closed-sizes.md) promised. So the cache keeps only bytes from records of the current generation, and holes beyond the last cut (`data/src/file/closed.rs`). The price is that a file which was cut short is not kept until it is rewritten.
Only the model shows the late write. The simulator checks that such bytes are not kept.

## With untrusted clocks

| Option | Verdict |
|---|---|
| Confirm the name cache at the leader, for each read | Simplest, and one confirmation would serve all of a node's files. But reads would wait for the metadata service, and 1,024 mounts would each keep a request in flight there. |
| Count the name cache's term by the storage servers' clocks, as read-ahead counts its leases | **Wrong.** If those servers are frozen with the reader, the leader still admits the writer, who writes as soon as they wake. |
| **Compare record headers** | Kept. It is an ordinary quorum read without the bytes, so it needs no lease and no clock. Reads of one extent that wait together share it. |

A header lookup costs more than read-ahead's question for the time. In the first version, slabs in calls of 64 KiB took 1.66 CPU-s with the cache and 1.34 without. So with no term, calls under 384 KiB fill the cache only with bytes that are read twice,
and calls under 64 KiB do not use it.

No read skips the quorum in any other way. To ask only a known record's holders would save two of five messages in a random read of a huge file, and was neither modelled nor built.

## What to fetch

A miss heats its block of 1 MiB by what the miss costs, and a hot block is fetched (`policy.rs`). That is the ski-rental rule, so no order of reads costs much over twice the better of the two choices.

- **To fetch the block at the first miss** would make a node that reads one record of 47 kB in every 24 MB fetch 22 times its bytes. A strided first pass looks exactly like a table's first column, so only a second pass counts.
- **A fixed cost for a miss** fetched 780 MiB for 47 MiB of random reads. That halved the time on loopback, but would take six times as long at 200 Mbit/s, by arithmetic. The cache now times its misses and its fetches (`costs.rs`).
- **A wrong guess:** that the cache could follow a descriptor from the reads that it saw. Those that read-ahead answered at once passed it by, so a stream looked scattered, and slabs in calls of 8 KiB took 13.5 CPU-s in place of 4.0.
- **Read-ahead stays** for files with writers, for strides, and for streams in files of over 256 MiB. For any other closed file the cache takes over from the third call, so no watch or joint read is made.

## Measured

Twelve servers at 8+2 with their data in memory, five mounts and the readers shared three cores of a busy virtual machine. Mounts with and without the cache, of one build, ran in turn, three times. Each run began with nothing of its file cached, and checked every byte.
The files had 96 MiB ("small") or 300 to 600 MiB. Seconds:

| Trusted clocks | no cache | cache |
|---|---|---|
| 16 ranks, slabs in 1 MiB calls | 1.39; 1.10; 1.00 | 1.09; 1.13; 0.66 |
| the same in 8 KiB calls | 2.28; 1.60; 1.48 | 1.94; 1.53; 1.64 |
| small file, 16 ranks, 1 MiB calls | 0.15; 0.16; 0.18 | 0.16; 0.14; 0.14 |
| the same in 8 KiB calls | 0.29; 0.28; 0.27 | 0.23; 0.24; 0.29 |
| small file, one rank, 1 MiB calls | 0.10; 0.09; 0.11 | 0.10; 0.10; 0.11 |
| small file, four ranks read all of it in 64 KiB calls | 0.44; 0.51; 0.51 | 0.25; 0.25; 0.23 |
| small file, 3,000 random reads of 4 KiB | 1.66; 2.27; 1.57 | **0.67; 0.69; 0.48** |
| 600 MiB, 10,000 of them by four ranks | 3.18; 2.53; 2.56 | 2.12; 1.59; 1.18 |
| small file, backwards in 8 KiB calls (one run) | 7.4 | **0.62** |
| the same, transposed | 1.64; 1.74; 1.67 | 1.02; 1.09; 1.09 |
| second to fourth `import numpy` (0.18; 0.23; 0.18 from tmpfs) | 0.90; 0.89; 0.78 | 0.79; 0.78; 0.68 |

| Untrusted clocks, small file | no cache | cache |
|---|---|---|
| one rank, 1 MiB calls | 0.14; 0.18; 0.17 | 0.16; 0.18; 0.19 |
| 16 ranks, 1 MiB calls | 0.18; 0.19; 0.20 | 0.19; 0.22; 0.18 |
| 16 ranks, 64 KiB calls | 0.63; 0.56; 0.63 | 0.56; 0.46; 0.56 |
| 600 random reads of 4 KiB | 0.61; 0.59; 0.51 | 0.59; 0.67; 0.45 |
| four ranks read all of it in 64 KiB calls | 1.59; 1.46; 1.44 | **2.25; 1.79; 2.00** |

Because of the last row, such calls now skip the cache while the node has another descriptor on the file. That was not timed again.

The first two rows take the same path with and without the cache, so they show the noise. Random reads of the large file still fetch all of its 600 MiB on loopback. The rule for slow links has not been run on one.
A second pass over 300 files of 20 KiB made no request to a storage server, against 1,937.

One hot file, on 12 servers and six mounts with links of 32 Mbit/s, one run each. Copies fetched by each mount:

| | no cache, untrusted | cache, untrusted | cache, trusted |
|---|--:|--:|--:|
| 96 ranks read 1 MiB, or 4 MiB | 1.4 | 1.0 | 1.0 |
| 1,024 ranks read 64 KiB | 178 | 3.2 | 1.3 |

## Page faults

A second `import numpy` made 94 lookups, all for the pages of shared libraries. They took 0.36 s of about 0.7.

| Option | Verdict |
|---|---|
| Fill pages under the inode's lease, with no watch | No request at all. But every recall of an inode would have to evict pages, and the watchdog would need a second kind of lease. Not built. |
| Have the kernel read further around each fault | Fewer faults, but every start would fetch more. Not built. |
| **Watch a whole chunk with one lookup of headers, and take its pages from the cache** | Kept (`read_cache/mapped.rs`). The servers see an ordinary watched lookup, so no rule of theirs changed. |

The second to fifth starts then made 17, 13, 11 and 11 lookups. That was a development build on 12 servers, beside running tests, so its times say nothing.
It needs a term, so a mount with untrusted clocks reads pages as before.

## What is left

- **A second Python start** took about four times as long as from tmpfs before faults used the cache. Each lookup, open and read is still a FUSE request: `import numpy` makes 1,639 lookups, one for each part of each path.
- A file that a guest has written has no closed size, so it is never cached.
- The cache does not shrink when the node is short of memory, and one user can fill it.
