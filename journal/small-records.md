# The CPU of a small record

**The aim was missed.** Unbuffered calls of 8 KiB, and interleaved records of 47,008 bytes, were to take half the daemons' CPU that
they took at `bee9bf8`. This is what was gained, what was not, and why. [server-cpu.md](server-cpu.md) has the later work on the servers' half.

The rig has 20 servers, 16 mounts and 64 ranks at 8+2, on one quiet virtual machine of 32 EPYC cores. CPU is that of servers and mounts,
in seconds for each GiB. **Each figure is a single run of about three seconds**, so differences under 5% mean nothing.

## Where it goes

A write of either size costs 1.7 to 2 ms, so the cost is per message and not per byte. It sends ten requests and gets ten replies, and
at `bee9bf8` some thread went to sleep 13 times for it. The profile is flat: no function of ours has 2%. The kernel takes about half,
for TCP, for waking threads and for the disk. The rest is spread over the tables, the allocator, tokio and decoding.

The same records take about half the CPU when many are in flight at once, as from a buffered mount, although the same code runs. So about half of the
cost comes from handling each message alone: a system call, a wake-up, and code that then runs with cold caches.

## What was tried

The variants are in the commit "Make small records cheaper in the tables, and try batching behind variables".

| | 8 KiB: MiB/s | CPU | 47,008 bytes: MiB/s | CPU |
|---|---|---|---|---|
| `bee9bf8`, twice | 94; 95 | 227; 222 | 451; 459 | 44.6; 44.7 |
| A: encryption, users' shares and the safer engine, with cheaper tables | 94 | 230 | 414 | 46.3 |
| **B: A, and the server sleeps through commits** | 93 | 205 | 406 | 41.2 |
| C: B, and the client batches across ranks | 81 | 195 | 377 | 38.4 |
| A, and the client batches across ranks | 69 | 237 | 358 | 43.2 |
| C, with at least 2 ms from one commit to the next | 76 | 202 | 371 | 38.9 |
| C, with zeros ahead of batches of up to 128 KiB | 81 | 195 | 390 | 37.5 |
| C, and an idle mount naps for 0.3 ms | 80 | 187 | 390 | 36.8 |
| C, with one worker in a mount | 77 | 181 | 360 | 36.7 |
| C, with one worker that naps | 77 | 170 | 372 | 33.5 |

- **Cheaper tables.** Each table has its own trees in the overlay. A snapshot of the index remembers where it has no rows
  (`engine/src/index/gaps.rs`), and a member remembers a run of files without a tombstone. A record above its chunk's highest is not looked up.
  Keys are encoded without allocating. A record's key had also outgrown the 56 bytes that lie inside the overlay's nodes, when writers' ids
  went to 128 bits. In profiles on a busy machine, redb and `memcmp` together fell from 6.3% to 2.1%. That only about paid for what had been
  added since `bee9bf8`. Later, a scan was bounded by the chunk's longest record.
- **The server sleeps through commits** (`engine/src/wal/commit.rs`). A write that arrives during a commit must wait for the next anyway, so it
  loses almost nothing. A read would, so reads, size queries and competing users switch this off. It needs three waiters in a batch, so
  a lone writer never meets it.
- **Batching across ranks** made a small write wait up to 3 ms for as many others as were lately under way in its mount. **A wrong guess:**
  that ranks in step would lose no time, because each waits for nearly the slowest server anyway. They lost 7 to 14%, and servers slept more
  often, not less. Four ranks send 40 fragments to 20 servers, so at best two share a message. The time of a checkpoint matters more than
  its CPU, so this was removed.
- **One worker in a mount** is cheaper, but would limit a mount with a fast link. `--threads 1` gives it to whoever wants it.

## The result

Another sitting, on a machine of the same kind. The last two rows had `mount --buffered`. Bytes were not read back in these runs.

| | MiB/s | CPU | with fat link-time optimisation: MiB/s | CPU |
|---|---|---|---|---|
| 8 KiB | 88; 94 | 219; 204 | 92; 92 | 199; 192 |
| 47,008 bytes | 405; 427 | 42.6; 40.5 | 421; 413 | 37.8; 37.0 |
| 1 MiB | 2,030; 2,024 | 7.3; 6.7 | 2,023; 2,034 | 6.8; 6.7 |
| buffered, 47,008 bytes | 1,096; 1,018 | 19.3; 22.3 | 1,075 | 19.2 |
| buffered, 1 MiB | 2,040 | 8.6 | | |

So small writes take 0.91 to 0.97 of the CPU that they took at `bee9bf8`, and interleaved records are 6 to 11% slower than they were then. Buffered interleaved records
reach half the rate of large calls. Link-time optimisation saves 6 to 11% more CPU and no time, and the build took 222 s instead of 76, so it stays off.
`CARGO_PROFILE_RELEASE_LTO=fat CARGO_PROFILE_RELEASE_CODEGEN_UNITS=1` switches it on.

Calls of 1 MiB took 6.0 and 6.2 at `bee9bf8`, at 1,998 and 2,195 MiB/s. All of the rise is user time: about 0.4 in the mounts and 0.3 in the servers. That would fit
the authentication of fragments at both ends and the log's parity, but no profile of large writes was taken to show it.

## Not built

- **Sending a small record only to the seats that hold its bytes or parity.** It would spare about half the messages of an 8 KiB write, but few or
  none of a 47,008-byte one, which has bytes on most seats. Today a complete record's header is on k + 1 seats, so any m of them include one that knows it.
  Reads, sizes, joins and the settler all rest on that. With a header on only d + m seats, for d data fragments, a seat's silence is evidence only about the
  records that touch its column. A size or a join would have to hear from enough of the seats of every possible record, which means the parity seats of
  each chunk, and those rotate. It needs the model first.
- **Committing through `io_uring`.** It would save the two hand-offs of each commit, and the disk watchdog could no longer time the call on a thread.
- **Keeping summaries and outlines in memory, and logging them once for each batch.** All decoding in a server was about 3% of the profile.
