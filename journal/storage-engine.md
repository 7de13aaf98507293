# The storage engine

A storage server must put a fragment and a handful of index rows on disk before it answers, thousands of times a
second, with memory and restart time that do not grow with what it stores. A Raft voter needs the same without the
fragments. Both use `crates/engine`.

Figures are from `cargo run --release -p stripeline-vault --example measure -- DIR [append|tables|access]`, on one
32-core virtual machine with ext4 on a virtual disk. Other work shared it (load 1 to 13), so ranges are over three
runs, and single figures are single runs.

## One log in front of the index

A durable redb commit takes two syncs and rewrites a path of pages for each key. So redb is kept off the write path:
blobs and table changes share one log, one write and one sync to a batch. Reads see the changes in a memory overlay,
and a checkpoint moves them into redb in key order, at most two seconds later. Committing to redb directly was not
measured.

| Blob, with 8 table operations | Writers | Blobs/s | MiB/s | CPU |
|---|---|---|---|---|
| 128 KiB | 64 | 11,600-12,100 | 1,451-1,512 | 0.48-0.60 s/GiB |
| 128 KiB | 256 | 8,700-10,100 | 1,090-1,259 | 0.62-0.81 s/GiB |
| 6,000 bytes | 64 | 34,800-40,300 | 199-230 | 54-61 us each |
| 6,000 bytes | 1 | 3,300-4,000 | 19-23 | 150-177 us each |

A bare loop of direct writes and syncs gave 1,331-1,651 MiB/s, so large blobs go at about the disk's speed. Batches
limited to 4 MiB did as well as 16 MiB, and 2 MiB about 10% worse with 64 writers. In a profile of all four loads,
over 40% of the samples were in switching and waking threads; the copy and the checksum together were 6.5%.

Over a million rows, with the 16 MiB cache, including checkpoints: a put in key order takes 1.0 us of CPU, a scattered
get 3.1 us, a seek 3.2 us, and finding and deleting the first row 4.3 us. Opening a cleanly closed vault of 2 GiB took
1 ms.

**A wrong guess.** The first runs gave 490-500 MiB/s, and the busy disk got the blame. But every run took 4.1 s:
two checkpoint timers. A guard woke the checkpointer only if its urgency had changed, and sampled "before" after its
blob had been counted. So the log grew to its bound, and writers waited for the timer.

## Direct or buffered

The log's pattern alone (copy, write, sync), one thread to a log:

| Logs | Batch | Direct MiB/s | Buffered MiB/s | Direct CPU s/GiB | Buffered CPU s/GiB |
|---|---|---|---|---|---|
| 1 | 4 MiB | 1,331-1,651 | 275-341 | 0.12-0.15 | 2.6-3.0 |
| 32 | 1 MiB | 1,202-1,558 | 1,644-1,928 | 0.35-0.42 | 2.3-5.5 |
| 32 | 32 KiB | 390-521 | 382-542 | 3.0-3.7 | 3.4-4.6 |

Buffered writes were faster with many logs of large batches, at five or more times the CPU. Many servers on one
machine run out of CPU first, so the log is direct. With small batches the sync is the cost either way. Blobs are read
directly too, so there is no read-ahead and no cache for them. [cpu.md](cpu.md) measures both choices in the whole system.

## Zeros ahead of small batches

A sync after an append must also record the file's length and blocks. In a bare loop of 4 KiB direct writes, at a load of about 80, it took a median of 373 to 470 us,
against 161 to 280 over zeros that were written 256 KiB at a time. With ten such logs at once it was 937 to 1,021 us against 459 to 487.

So after 16 small batches in a row the log is filled ahead (`engine/src/wal/prealloc.rs`). Filling whole segments would write every byte of a checkpoint twice. As it is, a
checkpoint wrote 676 to 688 MiB to disk, against 671 to 689 before. We hoped for much of that factor of two in a small `write`, but on a busy machine it gained
only 5 to 14% ([small-files.md](small-files.md#what-each-call-costs)).

The file's length then no longer says which batch is the last, so recovery searches back for the last header. A batch whose successor has lost its own
header now counts as the last too.

## Holes, rather than segments for each large file

The design gave each large file segments of its own, so that deleting it needs no cleaner. That costs a write and a
sync for each file in every batch, and one more for the table changes, which then are no longer atomic with their
blobs. The server must also guess which files will be large, and overwrites, truncates and small files would still
need a cleaner. Punching holes handles them all in one way, and no blob ever moves. Segments for each file were not
built; holes were measured to see if they are good enough:

| Freed | Log and index before | After | Time, of which 2 s is the checkpoint's delay |
|---|---|---|---|
| 1 GiB: every other writer's 128 KiB blobs | 2,071 MiB | 1,060 MiB | 2.5-2.7 s |
| the other 1 GiB | 1,060 MiB | 4 MiB | 2.0-2.1 s |
| 549 MiB: every other writer's 6,000-byte blobs | 1,211 MiB | 789 MiB | 5.3-5.9 s (once 12.4 s) |
| the other 549 MiB | 789 MiB | 35 MiB | 2.2 s |

The price is in the third row. Only whole blocks come back, so scattered small blobs return about three quarters of
their space until their neighbours go too, and somewhat more slowly than they were written. A file system that cannot
punch gets its space back by whole segments only. What punching does to the latency of commits was not measured.

## Torn or corrupt

Nothing is written after a batch until it is durable, so only the last batch can be torn, and only its blobs need
reading at a restart. The next segment is made before the batch that points to it, so a lost last segment is noticed.
Rot in the very last batch cannot be told from a tear, and drops that batch, until a checkpoint has covered it. That
is a disk going back in time, which a restarted server or voter already allows for.

Since zeros are laid ahead of the log, a file's length no longer shows that a batch had a successor. At first only a later header
did, so a rotten batch was cut off with a torn one that had lost its header. Now any byte but zero beyond a batch's end shows it:
`a_batch_was_once_whole_if_anything_is_left_of_the_next`. That needs a file system that shows no stale blocks after a power cut.
A successor of which nothing is left leaves no sign, and its predecessor then counts as the last.

redb 5.0 checks its page checksums only when it repairs or is asked to, not on reads. So our backend adds a CRC-32C to
each page. The scrubber opens a second, read-only redb with no cache over the same file, for otherwise it would check
only memory. It still reads through the kernel's cache.

**Another wrong guess.** redb's header is the one thing overwritten in place. It first shared a sector with its
checksum, on the theory that sectors are atomic. The simulated disk cuts a *failed* write at any byte, and seed 11 of
`a_failed_write_or_sync_is_final_and_loses_nothing_durable` reopened as corrupt. Two alternating copies survive that,
but alone they would turn rot in the newer into a silent return to a checkpoint whose log has been swept. So each
checkpoint ends with a third sync that makes the copies alike.

## A rotten index costs a whole rebuild

*No longer so: see [engine-damage.md](engine-damage.md), which also revises the section above.*

One bad page of the index makes the server erase everything and rejoin blank. That is safe, and is the path that a new disk takes, but it
moves k times the server's share, and the group has a fragment less until then. The log cannot make the index anew, for its table changes are
swept once they are checkpointed, and a blob does not say whose it is. Two cheaper ways, neither built nor measured:

- **Keep the blobs, and take the headers from peers.** Each blob would need its record's key beside it, in a form that survives the holes
  punched around it. The server would scan them, rejoin blank as now, and adopt a blob in place of healing if it passes that header's checksums.
  That reads the local disk once and needs no new rule in the protocol. It needs a new disk format, and a sweep for the blobs that nobody claims.
- **Lose only one book.** With an index for each seat, a bad page would cost about one n-th as much. But a checkpoint would sync n files, and
  tombstones and the count of free space span the books.

## Queues

A table used as a queue has its deleted rows at the front, where every scan begins. Deletions are kept apart from the
overlay's rows, so a key put and deleted between checkpoints costs a scan nothing. For rows already in the index, a
scan notes each run of deleted ones that it walks, and later scans jump it. Hence the 4.3 us above, with up to some
hundred thousand deletions pending.

## A full disk

Blobs stop at a reserve (256 MiB, or an eighth of a small disk), and checkpoints come sooner as room runs out. Against
other programs the vault holds a ballast file of 1 to 16 MiB, in proportion to what it stores, and drops it when a
write finds no room. If that is not enough, a commit is retried for 30 s, a checkpoint not at all, and the vault stops
with `Full`, never with `Corrupt`.

## Do the tests bite?

Five faults were put in by hand: no sync in recovery, no check of the last batch's blobs, a checkpoint ahead of the
log, no mirroring of the header, and the missed wake-up above. The last two went unnoticed at first. Their tests were
sharpened, and each of the five now fails at least one.

## Millions of records

Counts were raised in place of bytes, to 1.65 million records on each of three servers ([figures](earlier-measurements.md#months-of-checkpoints)).
Writing them, restarting and rebuilding showed nothing that grows. Deleting 1.5 million at once, beside one writer, showed three things.

- **Memory reached 299 MiB.** The first guess was the overlay, which freeing could fill to the writers' limit. Freeing now stops at a quarter of that
  (`ample_room`), but the peak was still 297. A counting allocator then showed only 51 MiB live. Each checkpoint ran on whichever of 32 disk
  threads was next, and left a heap behind on it. Three servers of one cluster, through the same delete: 278 MiB as it was, 241 with mimalloc
  purging at once, and 120 with checkpoints on one thread. Checkpoints and the sweep now have a thread each.
- **Disk use rose, from 2.2 to 3.8 GiB.** The sweep always took the lowest segment with litter. Each checkpoint gave the old ones new small holes, so it
  never reached the writer's garbage. Segments now take turns. In a smaller run of each, side by side, the log peaked at 409 MiB instead of 720.
- **A write waited 1.8 s,** just as the index was copied into a smaller file. No checkpoint could run during a copy, so that wait grew with what
  was left. The copy now goes 8 MiB at a time, and checkpoints go into both files meanwhile. Refusing to copy a large index would have been simpler, but small records
  are mostly index, and their space would not have come back.

**A wrong guess:** that opening would be slow with many segments, since it looked into the index once for each. With 30,000 it took 45 ms
(`measure DIR segments`). It now looks only at gaps all the same, for a disk that is really cold would pay for each look.

What still grows: a server lists its segments, at four bytes each, and redb keeps a bitmap of the index's pages. The sweep's backlog takes an entry for
each MiB that is freed and not yet swept, and nothing bounds that but the disk's speed.

## A sweep that lost itself in small holes

The test of a million records once gave up waiting for its space, on a busy machine. Run again unchanged, it passed, which explained nothing. But in nearly every
sample of that delete, a thread was waiting for the disk inside `fallocate`: ext4, mounted with `discard` and no journal, discards as it punches.
So a scratch build slept for 5 ms in each punch that freed a block, as a busier disk would. One run of each, with 4.0 GiB on three servers before the delete:

| | as it was | with short turns |
|---|---|---|
| the disk as it is | a quarter left after about 35 s | after about 40 s |
| 5 ms more for a punch | **grew to 6.5 GiB** in 35 s, and was stopped | grew to 5.4 GiB; a quarter left after about 40 s |

Files are freed one after another, and their blobs lie interleaved. So a segment first gets a great many small holes, and is soon after free as a whole.
A turn punched every hole that it had found at its start, while free segments and the load's garbage waited. On each server, 3,700 of 5,000 punches
gave back 35 MiB between them. With all the deleted rows gone, one server still had 1.6 GiB of log, which shrank by 3 MiB a second.

A turn now takes no more zones once it has 64 holes, and the rest are judged afresh at the next. The price is a sync for each such turn.
`a_segment_with_many_holes_does_not_hold_up_the_rest` pins it. Not punching small holes at all would be simpler, but their space would be lost for as long as a
neighbour lives. The first failure left no trace, so that this was its cause is an inference.

**Wrong guesses:** that freeing waited too long for a burst, or that the scrubber kept the index from shrinking. The rows were gone, and the index small, within 45 s each time.
