# What a restart pays for

## The problem

With 64 servers and 64 mounts, a restart in 1 MiB calls cost 0.79 of the CPU of `60e3e56`, where the aim was 0.6. A lone reader had gained nothing, and nor had small reads.

The profile was no guide. A mount spends two fifths of its time on five passes over the bytes: the socket's copy, the cipher, the checksum, the copy into place, and FUSE's copy. No other function has 1%.
What found the faults was counting: bytes received for each byte read, requests by kind, and system calls.

## What was wrong

Unless a line says otherwise, the figures are single runs with 24 servers and 8 mounts, on a machine at a load of 60 to 250. So trust the counts more than the times.

| fault | fix | by itself |
|---|---|---|
| A read that spanned two blocks marked the first as consumed, found that the second was not yet asked for, and so dropped the first and fetched it again. Every unaligned reader met this at each block's edge. | Mark blocks only once all are found. Stay a whole call ahead. | 64 MiB read: 85 MiB and 37 blocks fetched before, 68 and 21 after. |
| When j members were late, a read gave up their answers, and then gathered each missing fragment from up to j others. | `data/spares.rs` asks one spare for each, and takes the first k answers. | Found by reading. Not measured alone. |
| Blocks reached 4 MiB after 32 MiB, and only at over 32 MiB/s. | Their length is the root of twice the run times a lookup's cost, up to 8 MiB. | With the next two, on slabs of 200 MiB at 8+2: 4.6 to 4.0 CPU-s/GiB. |
| Each mount renewed a session at each server every 0.3 s. By arithmetic, 384 mounts on 64 servers send more of those than lookups. | Read-ahead has sessions of its own, polled every 1.5 s. Its bytes expire by themselves, so no rule rests on a renewal. | A fifth of the renewals. |
| A job's first calls made two handshakes with each server. | A mount connects when it starts. | **This moves the cost out of the timed phase, and saves none.** |
| A block was charged twice while on its way, so six ranks on a node could not keep one in flight each. | It takes its buffer when its bytes have come. | Not measured alone. |
| Calls of over 4 MiB had no read-ahead. | They have it while there is room for a whole call. | Within the noise in CPU. Its gain in time was not measured. |
| A preloaded program has no read-ahead. In 1 MiB calls it read 352 MiB/s where the mount read 741, and alone 158 against 477. | After 8 MiB in sequence the library leaves such reads to the mount, unless the node has the file open more than eight times. | 10.9 to 6.3 CPU-s/GiB for one reader, with its own. |
| While narrow records were being compacted, a read often expected the wrong code, and decoded each fragment whose owner it had not asked. | It asks those owners in the same round. | Before, a strided read fetched 2.2 times its bytes. Compaction now waits for readers too, so this was not measured alone. |

## Two that also slowed writes

- **Nearly every connection had a send buffer of 28 KiB.** [The window](flow-control.md) is meant for links that lose packets. But a busy machine acknowledges late, TCP then probes for a lost tail, and that counted as a loss.
  All 125 retransmissions of one mount were such probes, and each was reported as a duplicate. It made 41 sends and 35 calls on socket options for each MiB. Duplicates are now subtracted.
  A write in 1 MiB calls went from 15.2 to 12.0 CPU-s/GiB.
- **Marks went alone.** A rank moves to another group with each chunk, and its marks waited only 0.2 s for a write to ride on. In the first run at full size a server got 11,000 other messages beside 27,000 fragments.
  They now wait for up to 1.5 s while their client keeps writing. That was not measured alone.

## Wrong guesses, and what was not built

- **That small reads missed the read-ahead.** They do not. The scoreboard's readers of 8 KiB each read 2 MiB through a fresh mount, so they pay for starting, and for three disk reads for each record.
- **That longer blocks would help by themselves.** Before the first fault was found, they raised the bytes fetched from 1.08 to 1.26 on the quiet machine.
- **Blocks that span two chunks.** Without trusted clocks each read then asks two groups for the time: 9.5 requests a call, where 5 would do.
- **Another allocator,** because mimalloc has 13% of a small lookup. Side by side in one cluster, the C library's and jemalloc were within 8% and mostly worse. Huge pages for the heap gave servers 7 to 13% on strided reads, and nothing on large calls.
- **Handing FUSE the fragments' 4 KiB pieces,** which saves a copy that has 9% of a mount's time. The kernel would pin twice the pages, which has 4% now, and a request is limited to 1,024 pieces. Not built.
- **Lookups without futures.** Futures have 4 to 6% of a small lookup on either side, and less of a large one. Not built.
- **Fewer questions about the time.** Without trusted clocks, each read call asks m + 1 servers, which is more messages than its lookups. Any fewer could be frozen with the reader ([K2](bugs/K2-frozen-virtual-machine.md)).

## Capped links

20 servers at 8+2 and 100 Mbit/s, so raw is 238 MiB/s. 32 ranks wrote and 24 read, with untrusted clocks. That is too few to fill the links, so compare the rows. MiB/s and the longest call, one run each:

| | write | with a server at a tenth | read | with a server at a tenth | with one stopped |
|---|--:|--:|--:|--:|--:|
| `60e3e56` | 154; 0.5 s | 144; 0.8 s | 184; 0.6 s | 169; 0.7 s | 184; 1.0 s |
| now | 159; 0.6 s | 149; 1.2 s | 198; 0.8 s | 186; 1.3 s | 189; 1.1 s |

## The result

A quiet virtual machine with 32 EPYC cores ran 64 servers and 64 mounts on one disk, without link-time optimisation. 64 ranks wrote 2.9 GiB, and 48 read it through fresh mounts.
The two builds ran in turn. "Now" also has the same day's work on servers, mounts and narrow records. Its third run had only some rows, and ran `perf` beside the two of 1 MiB.

| | `60e3e56`: MiB/s | now | `60e3e56`: CPU-s/GiB | now |
|---|---|---|---|---|
| write, 1 MiB | 836; 798; 824 | 1,272; 1,310; 1,295 | 21.8; 21.0; 19.9 | 9.8; 8.9; 8.4 |
| write, 16 MiB | 379; 1,149; 1,182 | 409; 534 | 15.7; 13.2; 12.7 | 12.8; 7.8 |
| write, one rank | 121; 134; 136 | 240; 227; 220 | 31.7; 28.7; 28.1 | 13.8; 14.1; 11.5 |
| read, 1 MiB | 1,681; 1,669; 1,634 | 1,898; 1,746; 2,106 | 9.2; 9.0; 9.0 | 8.0; 7.4; 6.5 |
| the same, untrusted clocks | 527; 1,491; 1,622 | 1,825; 1,925 | 16.7; 12.0; 11.2 | 8.9; 8.3 |
| the same, all ranks on one node | 1,243; 1,286; 1,412 | 1,354; 1,541 | 11.0; 11.3; 10.2 | 10.1; 8.9 |
| read, 16 MiB | 2,171; 2,193; 2,330 | 2,423; 2,555 | 7.4; 7.2; 6.5 | 6.6; 6.1 |
| read, one rank | 944; 873; 885 | 832; 852; 961 | 4.9; 4.8; 4.9 | 8.0; 7.6; 4.7 |
| the same, untrusted clocks | 506; 573; 632 | 517; 514 | 10.8; 6.2; 5.7 | 7.5; 7.6 |
| read, strided | 192; 218; 226 | 302; 391 | 112; 103; 102 | 46; 41 |
| read, 8 KiB | 82; 68; 79 | 109; 104 | 139; 153; 160 | 107; 92 |

**Every aim was missed.** What is known of the reasons:

- That disk slows to a third after about 7 GB in a burst, which probably explains the low rates at 16 MiB. But the mounts also took 200 page faults a MiB there, against 34, which was not traced.
- 20 threads that each append 76 KiB and sync take 1.9 ms on that disk, or 1.2 ms if they overwrite. A lone writer's aim allows 2.5 ms for the whole call.
- A lone reader's calls run one after another: about 0.5 ms in the benchmark's own check, and 0.3 ms in the kernel's copy, on another machine. Read-ahead cannot shorten either.
- In its first two runs the lone reader followed the small reads at once, so it probably paid for the end of their sessions.
- In a restart, waking threads takes a fifth of the CPU, and the cipher and checksums a sixth. A reply of 256 KiB wakes its mount several times. `SO_RCVLOWAT` was not tried.
