# Flow control for streams

## The problem

With write-behind and spare seats, eight slow servers of 64 cost a checkpoint [1.6 times](where-the-time-goes-8aa250e0.md) on separate machines, and one call took 9.7 s. A stream sent up to 24 MiB as soon as it was written, whatever its servers could take.

Capped links showed it more sharply: 3.1 times the limit, where synchronous calls, on somewhat faster links, took 1.2 to 1.3. The trace was a chain:

1. Megabytes went to each slow server before its speed was known, and queued for many seconds.
2. Claims waited behind them on the same connection, so streams stopped or wrote through.
3. Fragments were deferred and then skipped. Each was healed from sixteen others: servers sent 2.5 GiB during a checkpoint of 1.5.
4. Healing filled the links further.

## What was built

| Part | Rule | File |
|---|---|---|
| A window at each server | Answers give seconds for each outstanding byte. There is room while what is outstanding should take 250 ms at most. A server that has not answered gets one fragment. | `link/window.rs` |
| Late choice of seats | A flush waits in the client until all its seats have room. A first seat is left out only if it misses the target, is slower than the median, and a spare is 1.5 times as quick. | `data/dispatch.rs` |
| Patience | A flush is hedged or confirmed only after three times its expected time. Its stragglers go to free seats before the members begin to count holders. | `data/flight.rs` |
| Headers overtake | Reservations, claims, releases and second rounds take the second connection while fragments are outstanding. | `link/peer.rs` |
| A backlog by time | A stream runs ahead, and claims ahead, by what it lands in a second: 8 to 48 MiB, or [less beside many others](short-streams.md). | `stream/backlog.rs` |
| Room | A server with under half the median's free share counts as a second slower. | `data/seating.rs` |
| Syncs spare busy streams | See [below](#one-ranks-fsync-stopped-the-others). | `stream/syncs.rs` |

The first five were measured only together. Synchronous writes choose their seats as before, but for room.

## Options that lost on paper

| Option | Why not |
|---|---|
| A fixed window | One fragment from each of 256 mounts is 2.4 s at a slow server, while one rank alone needs many. |
| Always the twenty quickest seats | A client's own queue makes the seats that it has just used look slow, so even one rank on an idle cluster would leave the first seats. |
| A target that follows the least latency seen | A mount that starts under load would take the queue for the base, and lengthen it. The price of a fixed one: if a lone fragment takes over 250 ms, a window holds one. |
| Pausing an empty window at twice the target | It would idle a client whose own link is under 80 Mbit/s. The factor is four. |

## Measurements

64 servers at 16+4+8, each on a link of 20 Mbit/s, and 8 mounts shared four cores of a busy machine, with disks in memory. The file had 1.5 GiB, in 1 MiB calls, and every byte was read back.
Times are over the time at the sum of the links' speeds, which is 13 to 15 s. **Each figure is one run.** The builds ran one after the other, and the later ones have other changes too.

| servers; ranks | before | windows | and pacing, room | and syncs | longest call, s: before; last |
|---|--:|--:|--:|--:|--:|
| even; 16 | 1.25 | 1.20 | 1.22 | 1.22 | 3.9; 2.5 |
| eight at a tenth; 16 | 3.12 | 1.35 | 1.34 | 1.35 | 14.6; 3.8 |
| a quarter at a third; 16 | | | 1.31 | | ; 3.9 |
| a tenth at a quarter, moving every 3 s; 16 | | | | 1.41 | ; 3.5 |
| spread over a factor of 3; 16 | | | | 1.29 | ; 2.6 |
| eight frozen; 16 | | | | 1.37 | ; 3.5 |
| eight killed; 16 | | | | 1.18 | ; 3.0 |
| eight at a tenth; 64 | 3.46 | 2.04 | 1.92 | 1.49 | 15.9; 9.7 |
| even; 128 | | | 1.22 | 1.20 | ; 7.2 |

A second pair with eight slow servers and 16 ranks, each on a fresh cluster and with no debug log, gave 1.92 before and 1.37 after, with longest calls of 6.4 and 4.5 s. So the older build's collapse varies widely.

In the middle of a run with 16 ranks, the links of slow and fast servers together are 90 to 97% full. The rest is the first second, and a tail of three or four in which few streams are left.
With 64 or 128 ranks the least backlog, 8 MiB each, is 4 to 8 s of these links, and a call may wait that long.

On 32 + 32 separate machines, the windows took 90% of clients from 18.2 s to 16.9, beside 13.7 and 15.6 for plain TCP. With four servers at a tenth it was 20.9 s, and the longest call 8.2. Targets of 150 and 600 ms, and no penalty for spare seats, were within the noise.
That was before the change to syncs.

**One rank alone,** with its own link capped and 32 uncapped servers, filled 0.97 and 0.96 of 1 Gbit/s, and 0.98 of 200 Mbit/s, parity counted. Calls of 8 KiB reached 81 to 85 MiB/s, with or without the cap.

**With no spare seats,** beside eight slow servers, neither write-behind nor synchronous calls had finished 512 MiB at 8.3 times the limit. They had sent 1.15 and 0.84 of the file's fragments. Healing fills the slow links in both.

### Second rounds

At half size two flushes in three had taken a second round. An offer was confirmed as soon as its eighteenth member was twice as late as the seventeenth, and at once beside three outliers. Those rules suit a caller who waits.
On even capped links the older build confirmed 51 offers as a hedge, among about 440 records and as many claims. Now it is 9 to 15, claims and synchronous writes included. No fragment was skipped in any run with windows on even links.

### One rank's `fsync` stopped the others

With sixteen ranks on each mount and slabs of 12 MiB, 1,087 of 1,536 calls were synchronous. We guessed that claims were running into the neighbours' slabs. The log showed otherwise: all the ranks of one mount fell back at the same moment, when the first of them finished.
Each `fsync` and `close` ended all the node's streams on the file. They began again, were ended by the next rank before they had paid off, and doubled a back-off that belonged to the file.

Now another descriptor's stream stores what it has accepted, and keeps its claims if it is written to meanwhile. The back-off is the descriptor's. That left 529, of which 128 are first writes. The rest were mostly a slab's last calls, because [the kernel holds writes back during an `fsync`](short-streams.md#7-a-write-that-waits-in-the-kernel-keeps-its-stream).

### When to replace a straggler

| Rule | Replaced on even links, of 7,800 | Servers sent, with 64 ranks and eight slow |
|---|--:|--:|
| When it is overdue: at twice the quorum's time | 45 | 905 MiB |
| At three times the expected time | 221 | 182 MiB, with the change to syncs too |
| When it is overdue, but after 1.5 s at most (chosen) | not measured | not measured |

The first rule comes too late after a hedge, because members count holders after 2 s.

## Beside dead servers

At full size, eight servers that were killed as a checkpoint began cost it 1.35 times, and one call took 6.7 s. That run made 4,457 synchronous records, against 706 just before. So streams had ended, and the question was why.
Here 16 ranks wrote 1 GiB on links of 20 Mbit/s, and the eight were chosen by their cores. Each figure is one run, before the changes below.

| dead in each core | time, of the healthy run before it | synchronous records: healthy; with the dead |
|---|--:|--:|
| 3, 2, 1, 1, 1 | 1.16 | 40; 59 |
| 4, 2, 1, 1 | 1.44 | 33; 352 |

The links that are left allow 1.14. So finding out who is dead costs little, which had been one guess. What costs is a core that cannot take a claim: each stream ends at such a chunk, and backs off.

- **A claim is now wide** whenever a small write would be, and so goes around the core's dead by spare seats. Only sessions with the core give a right to buffer. The model had that rule already (`isClaimWide`).
- **A claim or a release is no longer abandoned for a wide record.** A narrow write starts over after 100 ms if four of its core are down *or slow*. A claim did too, but has only one attempt, so its stream ended.
  Three dead and one slow server would explain the full-size run, which did not record its cores. That is by reading, and has no test.
- **A stream whose records are late admits a call each second,** unless its node has many streams. Its two records usually go to one group, so a call used to wait as long as the slowest records did. That shortens calls, and not the job.

On separate machines, at `564ab3e3`, the same kill then cost 90% of the clients 1.12 times, with 653 synchronous records against 532, and eight slow servers cost 1.03 to 1.06. Which cores the dead were in differs between clusters, so one run does not show which change did that.
**The longest calls still took 3.4 to 4.1 s when healthy, and 4.5 and 4.7 s with the faults.** In the healthy runs no write spent over 2.1 s in the mount. We guess that the rest is spent in the kernel, behind the node's other rank.
The slowest records wait 2 to 4 s for their windows.

With those changes, a release build ran the uneven scenes with 16 ranks and 1 GiB, and 12 ranks read. Each figure is one run. The bar is 1.15.

| servers | checkpoint, of the even cluster | its longest call, s | restart, of the even cluster | bytes on the links for each that was read |
|---|--:|--:|--:|--:|
| even (1.18 and 1.81 times the limits) | | 1.5 | | 1.07 |
| spread over a factor of 3 | 1.14 | 2.6 | 1.09 | 1.09 |
| eight at a tenth | 1.23 | 3.5 | 1.38 | 1.13 |
| a tenth at a quarter, moving | 1.25 | 2.5 | 1.22 | 1.13 |
| a quarter at a third | 1.29 | 3.8 | 1.14 | 1.14 |

The last `fsync` takes 3 to 5 s of these jobs' 12 to 16, and the faster links are idle for a third of the time. The calls of over 3 s were not traced.

## What is left

- **Calls of over 3 s** beside slow servers.
- A release has its claim's code. If four of the core die after a narrow claim was stored, its release waits for their replacement.
- **Why the twenty fastest seats [cost the servers two fifths more](spare-seats.md#the-throwaways-40)** is still not measured. By the code, the first holder announces a record, so a varying first holder makes many thin streams of news. Servers here took 1.6 CPU-s a second on even links, and 1.7 with a quarter slow.
- **Overwrites take two rounds.** Staging a chunk's intent ahead is not enough for one: the record would have to be tentative, as an offer is, and a dead writer's offer on exactly k members leaves its bytes in doubt. Over synced bytes that is a new harm, and needs the model.
- A round that lasts over a second probes all 28 members, though most have answered: two to five probes for each flush here.
- Pacing for a thousand mounts has not been run with that many.
