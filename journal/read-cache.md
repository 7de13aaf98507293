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
