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
