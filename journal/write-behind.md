# Writing streams behind claims

`claims.md` has the rules and their models, and [claims-in-use.md](claims-in-use.md) what other nodes and real programs needed. This note is about how they were built, what that gained, and what is still missing. The switch is `--write-behind`, or `Options::write_behind`.

## The problem

Each call of a checkpoint waits for a quorum: 73 ms for 1 MiB [at full size](where-the-time-goes-651906b3.md), while the machines idle. Calls of 8 KiB wait as long for far less.
[Permits](permits.md) buffer only a file that one node has open, and `--disjoint` gives wrong answers to a node that reads or overwrites another's bytes.

## What it gains

One build, with the switch off and on in turn, three times each. Twenty servers at 16+4, two mounts and four ranks shared five cores of a busy machine, with the disks in memory.
`bench/ckpt.c` wrote unaligned slabs of 256 MiB in 1 MiB calls. In 8 KiB calls they were 128 MiB, or 8 MiB with the switch off. Every byte was read back on the other mount.

| Calls | Switch | MiB/s | Mounts' CPU, s/GiB | Servers' CPU, s/GiB |
|---|---|--:|--:|--:|
| 1 MiB | off | 636, 663, 510 | 2.2, 1.9, 2.7 | 4.5, 4.7, 5.8 |
| 1 MiB | on | 1,041, 831, 784 | 1.8, 2.2, 2.4 | 2.8, 3.5, 3.9 |
| 8 KiB | off | 16, 23, 15 | 84, 57, 84 | 178, 133, 199 |
| 8 KiB | on | 425, 353, 413 | 3.7, 4.4, 3.7 | 4.2, 4.5, 4.4 |

Here the cores are the limit, so this shows what the larger records save, and little of what the waits cost. The two were not measured apart.

In one trial at 8+2, a mount was killed under six ranks. `fsck` named the lost ranges, and `mv` gave `EIO`. A rerun in place, with no truncate, left a sound file of the right size 18 s after the kill.

## Decisions

### The watch is a round of its own

The design had the member register the holder's watch in the step that stores the claim. That puts a session id for each seat into every `Write`, a vacant prefix into every `Ack`, and per-seat results into the sender's state machine.
Instead a `Reserve` comes first. It waits for no disk, names the vacant prefix, and registers the watch. The claim is then an ordinary offer, or a staged write where the code takes none.

It costs one more round trip for each chunk, ahead of need. In return a claim that runs into the neighbour's slab is cut to length before anything is stored. A declined offer would have left unmarked records, and each of those needs a settler and a new epoch.
For the same reason a stream that ends lets the claims that are on their way finish, and releases them at the same time.

### Claims are made many at a time

The first rule was to claim chunk n + 1 only once chunk n was complete, and to release the furthest first. Then every lost extent directly follows bytes that a rerun writes.
By arithmetic that cannot feed a stream: the first GiB has chunks of 4 MiB, so two round trips of 73 ms for each allow rank 0 about 27 MiB/s, and it needs 35.

So up to 16 are made at once, and each carries an *anchor*: the stream's frontier when it was asked for. A stream leaves no gap, so a hole between the anchor and the claim proves that the claim has no write. A rerun can therefore step over holes and release what lies behind them. A close releases all its claims in one round.
A rerun has since come to [list the dead streams](claims.md#a-rerun-over-lost-claims), and needs no such proof.

### A new buffer, which only appends

Some streams have since learnt to [keep their bytes](rewrites.md).

The permits' buffer merges overlapping runs, lays them over reads, tracks the size and caches windows, in 2,000 lines. A stream needs none of that.
It accepts a write only at its frontier, so no byte is ever accepted twice, and it is flushed at most once with no further rule. The node's own reads, `stat`s and synchronous writes all go to the servers, and are ordered against its claims exactly as another node's are.

The price is that a program which reads back after each write ends its stream each time. A stream that has accepted fewer than four writes doubles the number of synchronous writes before the next attempt, up to 64.
The back-off counts writes and not bytes. In bytes, a few `stat`s at a job's start would have condemned a rank with 8 KiB calls to thousands of synchronous ones.

Any notice beyond the frontier ends the whole stream, which then claims again. Cutting the rival's bytes out of the claim would save two round trips in a rare case, and the neighbour could not claim until the rest was released anyway.

### A window that a slow group does not fill

A 16 MiB chunk's four records go to one group. With a limit on records in flight, one slow group would take all of it. So the limit is on the distance from the furthest record that has landed to the frontier: 24 MiB.
Records that later ones have overtaken count only against the node's memory. Beside slow servers that was not enough: see [flow control](flow-control.md), which replaced the fixed distance.

### One copy more than a synchronous write

A write is copied into its record, and the record is encoded when it is full. Scattering each write straight into its fragments would save that copy.
In a profile of the mount at 16+4, with 1 MiB calls, the copy took about 4% of its CPU, the encoder's own gathering 6%, and encryption 13%. The larger records save more than that, so it was left.

### Nothing frees a release but data

A release could be freed together with its claim. But a late message or an old disk could then bring the claim back alone, and the bytes of a cleanly closed file would give `EIO`.
So both stay until a write or a cut covers them: two rows for each chunk that a stream had claimed when it ended. A table of claims by their reach keeps `stat` at one more seek for each group.

### Smaller choices

| Choice | Why |
|---|---|
| A release names its claim by its version, and carries no token | The band gives the name for nothing. A release is true whoever says it, so a fenced holder still cleans up. |
| Flushes and releases tell no watcher | A watcher of the file's end answers a notice by measuring, which recalls the claim and waits for that very flush. |
| A late renewal pauses the stream, and does not end it | Renewals queue behind the stream's own records. An answered renewal proves that the session never lapsed. |
| A claim is lost after 4 s with no session at any member | A new epoch ends a live holder's sessions too, and it needs time to flush. Each client remembers the silence, so only its first call waits. |
| Terms go by the uptime | The monotonic clock stops during a suspend. |

## What went wrong

- A staged release noted an intent, like any write. Beside a rival's intent it counted as merged, and so was never forgotten. At 2+2 the chunk could then not be claimed again until the next epoch. A band now notes no intent but its claim's.
- The memory budget lets one charge exceed it, so a client with 1 MiB buffered 6. The test of a short budget found that.

## What is missing

- **A reader waits 4 s for each lost claim** that it meets first, however long ago the holder died. Only a rerun waits just once.
- **Room** was checked only by the core, and a flush got no headroom. Every seat now [promises](promised-room.md) it.
- **A frozen machine** hears only of the highest [pending write](claims-in-use.md#a-thaw-beneath-a-pending-change) over each flush.
- **A rerun that reads first with no lock** gets `EIO`. Overwrites take two rounds as before.
- **Beyond its first 64 runs on each node, a rerun releases only lost bytes that directly follow a write of its own.** So a process that would write directly goes through its mount, if the file has such claims.
- **Each record takes fresh memory from the heap,** so a short burst pays a page fault for every page of its window. Reusing the buffers has not been tried.
- **A claim is always narrow,** so with m members of the core down a stream waits 10 s and then writes through.
