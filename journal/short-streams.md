# Short streams in a busy cluster

## The problem

16,384 ranks on 1,024 mounts each wrote 16 MiB to 128 servers of two cores. Write-behind took [57 s where synchronous writes took 35](where-the-time-goes-4d9ec8f6.md), and one call took 62 s.
A slab should be one synchronous record and five flushes. It was seven and four, with 2.6 releases. A rank there has half a MiB a second, so a record of 4 MiB is eight seconds of its share.

**Wrong guess: that some scan grows with the claims of one file.** We had already given claims' watches an index for that, with no gain. Reading the write path again found no other: vacancy, intents and marks all go by chunk.
And a write's step took 76 µs, against 66 µs in the synchronous run. The time went to messages that are not writes.

## How it was reproduced

Whole nodes ran on simulated machines: 30 servers at 16+4+8, and 8 mounts with 16 ranks each, which began within 3 s of each other. The links gave each mount 8 MiB/s, as at full size.
[`short-streams.patch`](short-streams.patch) has the scenario, and logs each request. Every figure below is from one seed. Simulated CPU is free, so this shows messages and waits, and not what they cost.

| Requests to all servers, for 128 slabs | before | 1 and 2 | all |
|---|--:|--:|--:|
| Fragments | 17,800 | 18,100 | 20,200 |
| Renewals | 23,000 | 6,100 | 12,000 |
| Reservations, claims and releases | 7,000 | 4,900 | 4,800 |
| Marks | 12,800 | 12,500 | 6,800 |
| Probes of stuck rounds | 4,700 | 4,700 | 100 |
| Members' polls | 47,300 | 37,900 | 6,200 |
| Members' questions for news, with about 25,000 long polls that simply ran out | 66,800 | 56,600 | 30,900 |
| **All** | **181,000** | **141,000** | **82,000** |
| Streams that a neighbour ended | 43 | 5 | 3 |
| The longest write; `fsync`, s | 20.7; 31.3 | 14.8; 29.5 | 4.5; 21.2 |
| The last rank, s, where the links need 32.0 | 33.9 | 33.3 | 32.9 |

Changes 3 to 5 were not measured apart. Slabs of 16.6 MiB, which meet in the middle of chunks, had 1.14 synchronous calls each after all the changes.

## The changes

### 1. A term is prolonged only when there is a write

A holder renewed each session every 300 ms. A mount's 16 ranks have claims at nearly all 128 servers, so by arithmetic a server answered up to 3,400 renewals a second, beside 950 writes.

| Option | Verdict |
|---|---|
| Hold each renewal for 600 or 900 ms | The term is 2 s and must cover two of those and two round trips. It halves the cost, and makes sessions lapse under load. |
| A longer term | A rival of a paused holder would wait longer. |
| Let only a few of a node's ranks stream at a time | The last rank's first write would wait for all the others' slabs. |
| **Fetch notices every 2 s, and prolong the term by a separate call when a write needs it** | Chosen. A write after a pause waits for one round trip. |

A member now keeps an overdue session for 4 s more, unless it has a notice for it. No rival has then gone ahead, so a late renewal is as good as a punctual one. The models let a session end at any moment, so they needed no change.
A holder that falls silent without closing its connections still delays each rival for 2.2 s at most, but that can now begin up to 2 s later.

**What we missed at first.** Those renewals also confirmed buffered writes against [a later freeze](claims.md#write-and-recall), and the test of a frozen holder failed. With untrusted clocks, a record that stays in memory now asks for one.

### 2. A stream claims no further than its backlog will soon admit

It claimed a whole backlog beyond its frontier. Halfway through its slab, a rank therefore claimed the next chunk, and all of it if the neighbour had not begun. The neighbour's first write was then declined and staged, and ended the stream.
It now claims as far as its landed records admit, and one second of its own pace more. For a fast stream that is as far as before.

### 3. Only the oldest waiting flush outgrows the windows

Every waiting flush's [target](flow-control.md) grew with its age, against starvation. Here all of them are old, so the windows bounded nothing, and the backlog moved into the servers' queues.
Records then stayed unmarked for so long that members counted their holders. They marked them with fewer than 20, and each of the other seats polled the group again before it was excused.

### 4. A round is stuck only once its answers stop

After a second, a round probed all 28 members for a later epoch, twice a second, with the group's whole description. In a busy cluster that is most rounds, synchronous ones too.
The second now counts from the last member's first answer, and only the core is probed.

### 5. One record in flight beside many streams, and a bound on a write's wait

Sixteen streams with two records each were 16 s of backlog. Beside more than four streams, each now starts with one, and a write that has waited for 4 s may pass the bound.
That costs renewals, since each such write needs a term. It also costs fragments, probably because another rank's `fsync` finds a record half full.

### 6. A claim takes its own user's turn

The simulation showed no fall back to synchronous writes. We took the cause from the real run's `status`: "user 0 ran into a limit: too many requests that wait for the user's turn".
A claim's first round named no user, and so counted as root's. Beside the job's user, root has 0.3 ms of a saturated server in each round, where that user has 20, and a long line is refused. A stream that gets no claim backs off for 1, 3 and then 7 writes, which is most of a short slab.

**That was a fault, but a wrong guess at the cause.** With changes 1 to 6, on separate machines and in turn, nine clients in ten were done at 35.2 s. Synchronous writes took 24.3, `651906b3` 43, and plain TCP 11.9. And 107,606 records were still synchronous.

### 7. A write that waits in the kernel keeps its stream

The count had hardly moved, so its cause was not overload. And the mean call took 1.6 s for the ranks, but 0.4 s in the mount: they waited in the kernel, which the simulation does not have.
One real mount with the same 16 ranks gave the same counts, on an idle network. With a barrier before the `fsync`s, all of the excess went.

The kernel locks the inode for a whole `fsync`. [A stream keeps its claims](flow-control.md#one-ranks-fsync-stopped-the-others) if it is written to during another descriptor's sync, but under a mount it cannot be. So each rank that finished ended all the others' streams, and they backed off.
Change 5 had made that worse, since a node's first four streams had twice the backlog and finished early.

| Option | Verdict |
|---|---|
| No back-off after another's sync | Between two syncs a rank may get one write in. A claim and a release for each would cost more than a synchronous write. |
| A writer's sync leaves other descriptors' claims open | A program that writes through two descriptors and syncs one would, after a crash, have `EIO` past its end. |
| **The mount looks whether the stream's writer sleeps in its next write** | Chosen. That write is concurrent with the sync, so the rule is the same. The same look keeps such a stream from counting as idle. All streams of a crowd now get the same backlog too. |

One mount's 16 ranks of the full-size job (`bench/site/ranks.c`), on 21 servers at 16+4. One run each, on four busy cores. "After" and the synchronous row are a development build, so compare counts.

| | Synchronous records | Flushes | Releases | Last rank, s | Longest write, s |
|---|--:|--:|--:|--:|--:|
| Idle network: before | 118 | 69 | 54 | | |
| before, with a barrier | 16 | 80 | 32 | | |
| after | 16 | 132 | 32 | | |
| 90 Mbit/s in all: before | 64 | 83 | 47 | 32.9 | 12.8 |
| after | 16 | 105 | 16 | 32.2 | 11.8 |
| `--synchronous` | 288 | | | 42.2 | 6.5 |

With no neighbours, each slab has a release or two past its end.

## What is left

- **A node's writes to a file wait while one rank syncs it,** and each sync cuts the others' records short. A mount that may not trace its callers still ends their streams.
- **`fsync` waits for all that the node's ranks have buffered in the file,** which here is 10 to 20 s of its share. Less would need shorter records.
- A rival's write beyond the frontier still ends the whole stream.
- A slab still takes about as many messages as its synchronous writes would, though half are renewals, claims and marks, which carry no bytes.
