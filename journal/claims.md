# Write-behind under stored claims: the rules

## The problem

A checkpoint of 512 GiB took 81 s on 64 servers that could do it in 30, because each 1 MiB call waited for 18 servers. In 8 KiB calls it ran at 0.04 of that rate.
Writes must return from the node's memory. But the [buffer](write-buffer.md) that we had is either for one node at a time, or (`--disjoint`) gives other nodes zeros for writes that have returned.
And after a node's death [nobody knew which bytes were lost](bugs/EX4-lost-buffer-is-published.md).

A *claim* is a stored record with no bytes, which says: "these vacant bytes may be in my memory". Its *holder* later covers it with *flushes*, and with *releases* for the bytes that it never wrote.
What is left of it is *open*. An open claim whose holder is gone is *lost*.

This entry is about the rules, whether or not the code has each yet, and how the [models](../testing/model/README.md#write-behind-under-claims) shaped them. It has no timings. Names in the last column of a table are configurations, less the prefix `claims-`:
`TRACE=1 testing/model/check claims-NAME` prints the shortest counter-example.

## Where a claim is kept

| Option | Verdict |
|---|---|
| A lease on a byte range, which a rival breaks by having the holder's flush refused ([write-leases.cc](write-leases.cc)) | Modelled earlier, and never built. A broken lease leaves zeros where a write had returned. |
| In the servers' memory, declared again after a restart | A review by a model broke it in [13 ways](#thirteen-breaks-of-the-first-draft). |
| In the header of the stream's previous record | Sound, but the next chunk's claim and a large call's own claim need a bare header anyway. That is two forms. |
| **A narrow record of its own** | Chosen. Quorums, marks, epochs, settling and old disks treat it as any record. |

We hoped that a claim, a flush and a release would need no rule that other records do not have. That was wrong in four places: versions, floors, covering, and the time of a recall.

## The rules

### Grant

| Rule | Without it | Shown by |
|---|---|---|
| A member grants only bytes with no data, intent or open claim. Released bytes are vacant again. | A dead holder's claim hides synced bytes. | `stream-without-vacancy`, `quorums-over-records`, `-over-intents` |
| A claim takes a write's quorum: k + 2 at once, or k + 1 in a second round. | Three readers miss three grants at 4+2. With k + 1 unconfirmed, a settler drops the claim. | `quorums-few-grants`, `-unconfirmed` |
| Where the code takes no offers, it is staged, and goes on only if its whole first quorum found the bytes vacant. | At 1+2 one member that missed a write takes the claim, and a settler fills it in. | `quorums-offered-at-1+2` |
| It recalls watches on its bytes and on the file's end, as data does. | A reader keeps cached zeros. | `stream-without-watches` |
| A round before the record's *reserves* the bytes: in one step, a member finds them vacant and notes a watch for the holder. | If the record brings the watch, a rival stages between a staged claim's two rounds, and nobody tells the holder. | `quorums-late-watch` |
| The record's first round finds them vacant again. | An offer has come between, and offers wait for no watch. | `quorums-without-second-look` |

The file is widened before a chunk is claimed, as before a write.

### Write and recall

| Rule | Without it | Shown by |
|---|---|---|
| A write is buffered only under a complete claim. | Readers see a hole. | `stream-without-grant` |
| The holder must have watch sessions with m + 1 of the members that reserved, in the core, by its own clock. | It buffers beneath a rival. With spare seats, a rival's quorum meets those m + 1 in just one member. | `stream-without-session`, `quorums-few-sessions`, `-outer-sessions` |
| A member acknowledges a rival's **first** round only once the holder has given those bytes up, or its session has lapsed. | The rival's caller dies with its record in the network. A later write is buffered, and the record lands over it. | `stream-recall-at-record` |
| Likewise for a truncate's **bar**, which takes the whole claim. | The same, with a committed cut. | `stream-recall-at-cut` |
| A restarted member acknowledges neither for one session's term. | It has forgotten the watch. | `quorums-without-start-wait` |
| Giving up takes no flush, and loses no buffered byte. It is only for the rival's own bytes. | A paused node holds up its neighbours, or its slab is lost. | `stream-recall-of-all`, `-rival-takes-all`, `-without-lapse` |
| A node's synchronous write takes the bytes from its own claims too. | Its next buffered write lies beneath. | `stream-without-own-recall` |
| After an unnoticed lapse, a sync fails if a flush met a higher record, intent, cut or bar. | A frozen machine's sync vouches for a write that nobody can read. | `stream-frozen-unchecked`, `-frozen-misses-bar` |

The first design let the holder buffer under its lease from the metadata service. A rival would then have to ask that service whether a silent holder had lapsed, and wait 15 s.
A [watch](byte-leases.md) already does the job, on the storage servers and in 2.2 s. The price is that a stream must claim again whenever a session lapses, as it does when an epoch ends.

### Flush and release

| Rule | Without it | Shown by |
|---|---|---|
| A flush's version lies directly above its claim's, in a band that no rival can draw. | It lands over a later write. The next counter is not safe, since rivals take that. | `stream-without-flush-place`, `retries-next-counter` |
| Each attempt has its own version in that band, and is sent in the present epoch. | A settler drops the first attempt, and the second with it, after `fsync`. | `retries-same-version`, `-old-epoch` |
| It is held tentatively, or staged. | A dead holder leaves a record that can be neither decoded nor dropped. | `retries-firm-at-once`, `-unstaged-2+2` |
| A byte takes no buffered write once its flush has begun. | The flush covers the claim, so readers do not ask. | `stream-without-freezing` |
| A flush passes bars, and needs neither its caller nor the metadata service. | A truncate and a holder wait for each other. | `stream-without-passing-bar`, `-bar-deadlock`, `-without-outliving`, `-flush-asks-service` |
| It passes floors. | A compaction that only tries refuses it for ever, because it may not rise. Members outside the core cannot refuse the floor, since they know no claims. | `stream-without-passing-floor` |
| A compaction or merge gives up if, after laying its floor, it finds an open claim. | It stores zeros above the flush. | `stream-blind-compaction` |
| A release leaves out every byte that took a write. | Zeros. | `stream-releasing-written` |
| A sync releases every claim that was sent, even if it was declined or timed out. | The claim arrives late, and a cleanly closed file gives `EIO`. | `stream-forgetting-doubt` |
| So a release names its claim, and hides nothing else. | The release of a declined claim turns synced bytes into a hole. | `stream-opaque-release` |

A flush does not pass a fencing token. A fenced job must not change its successor's file, even in bytes that the successor left alone.

### Read, size and publish

| Rule | Without it | Shown by |
|---|---|---|
| A read that finds an open claim on top asks for a recall, and looks again. At last it gives `EIO`. | Zeros. | `stream-blind-read` |
| `stat` does the same for claims past the end. With a silent holder, the size is the claim's end, and is not cached. | A short size. | `stream-blind-size` |
| It may instead ask the holder, if that answers with all that it has accepted, and the size is not kept under a watch. | The holder flushes between the two questions, or goes on writing past a cached end. | `stream-without-high-water`, `-watched-stat-asks` |
| A rename, a link, and `fsync` of a descriptor that has not written recall every claim, and fail on a lost one. | A checkpoint with a loss replaces a sound one. | `stream-blind-rename` |

A reader's recall is only a hint, because what it returns rests on stored records alone.

We first wanted every `fsync` to fail on a loss. A writer's cannot: in a rerun, rank 0 syncs before rank 7 has rewritten its lost range, and the rerun would fail. Nor may it recall others' claims, or the first rank to finish would stop 511 streams.

### Room

The first design had members of the core count open claims as used room. The other seats never hear of a claim, so they were to keep a margin that only flushes may use,
and a holder was to stop claiming when one of them had only that left. That is not exact: it holds while the margin is at least all the claims that can be open on a seat.
Only the core's check was ever built. [Promises of room](promised-room.md) have replaced both it and that model.

## A rerun over lost claims

A forecast covers bytes that the program never meant to write: holes, and everything past the end. MPI-IO does not truncate, so a rerun never touches those. They would give `EIO` for good, and make the file too long.

**No rule can have everything.** Take two histories. In one, the holder wrote byte b, and died before its flush. In the other, b was an intended hole. The disks are the same. Now a second program writes up to b, and closes the file.
After the first history b must not read as zero, and after the second it must. `rerun-no-exception` shows it for our rule, and the argument holds for any that forecasts.

| Option | Verdict | Shown by |
|---|---|---|
| Do nothing | The rerun ends with the wrong size. | `rerun-no-takeover` |
| A successor's first sync turns all lost bytes into holes | It is the old buffer's rule. A program that patches a header publishes zeros. | `rerun-whole-file` |
| It ends a claim whose first lost byte it has rewritten | The holder may die after its last flush, and then that byte is past the end. | An earlier model |
| It ends the claim in which it stops | The next chunk's claim stays. | An earlier model |
| Claim only the bytes of the call in hand | Not modelled. No holes are claimed, but each call waits for a round, which is the cost that we set out to remove. |  |
| It releases the lost bytes that directly follow each run that its node has written | Built first. It stepped over holes, to the claims that a hole proved empty. But a patch of four bytes, or a write that ended where a claim began, zeroed the rest of a stream, at any descriptor's sync. | `rerun-after-runs` |
| The same, but only if nothing before the run is still lost | With another rank count two ranks share the stream. If the later one syncs first, nobody releases anything. | `rerun-only-at-own-end` |
| Only a close releases, and no `fsync` | Not built. If every rank syncs and one renames before the others close, the rename fails. It would gain little, because a killed program closes too. |  |
| **Any successor that has written to a dead stream releases the rest of it, once it looks rewritten** | Chosen. | `rerun-slabs`, `-interleaved`, `-any-order` |

It rests on this: **a rerun writes every byte that the stream wrote,** whatever its number of ranks. So whichever rank syncs last finds no write of the stream left, stored or lost.

Each claim names where its stream began, and how far the program is *known* to have written with no gap. The first byte is always known, because a stream begins only for a call that is waiting.
A stream's claims and flushes share 64 random bits of their versions, so that a successor can tell them from another stream's, and from its own run's, with no clock.

| Rule | Without it | Shown by |
|---|---|---|
| A *successor* is a descriptor whose fencing token, at its open, was above the claim's. | A surviving rank that has written inside a dead neighbour's claim closes, and zeroes the rest. | `rerun-without-token`, `-adopted-token` |
| It spares a claim whose holder still has a session. | A truncate raises the token beside live holders. | `rerun-live-holder` |
| It has itself written to the stream, before the first lost byte. | Any program's close ends a stream in which a rerun is under way. | `rerun-by-bystander` |
| No known byte is still lost. | A write that ends where the stream begins zeroes all of it. | `rerun-over-known-bytes` |
| What is known ends at the stream's first gap. | No rerun writes the gap, so the stream stays lost. | `rerun-known-past-a-gap` |
| No part of the stream's record that ends at the first lost byte is still on top. | A patch of stored bytes zeroes the lost ones after them. | `rerun-after-last-record` |
| It stops at a later record of the stream. | It zeroes writes that the rerun has plainly not come to. | `rerun-past-a-flush` |
| After its releases it looks again. | One rank releases a gap while another writes over the record behind it. Each was held up by what the other removed. | `rerun-one-look` |
| If a call may claim its own bytes, the claim calls those *certain*, and no successor releases them. | The rank to the left finishes, and the dead rank's slab becomes a hole. | `rerun-without-certain` |
| A write under an `fcntl` write lock on a range claims nothing. | MPI-IO's data sieving reads before it writes, so its rerun fails. | `rerun-sieving` |

We also weighed demanding that *all* the stream's stored records be written over. That is narrower, but a program that resumes in the middle of its output would never end with a sound file, and each sync would look at the whole stream.

A compaction hides whose bytes it repeats. The code takes it for the stream's if its counter is no higher than the claims', unless the descriptor has written those bytes itself. The model has no compactions.

Programs that create with HDF5 or netCDF truncate or replace the file, and so need none of this.

### What is given up

- **If a successor writes over a stream's lost bytes as far as they are known to be written, stops short of the last, and syncs, the rest become a hole.** They may have held writes that had returned. That takes a second failure, a rerun that writes less, or a patch over the very first lost byte of a stream that has made no claim since.
  The file is then what the rerun would have left if the first run had never written those bytes.
- A size that included a silent holder's claim can shrink with no truncate, by bytes that nobody could read.
- Until a rerun, a hole or an end that a dead holder had claimed gives `EIO`, even in a file that was synced earlier.

Two reruns still fail, with an error and no wrong byte. One reads lost bytes before it writes them, as a collective MPI-IO write with holes does, or HDF5 in a file that it has reopened.
That collective write reads a range and writes just that range, with no lock. We could keep such writes synchronous too, but netCDF's classic library makes the same calls for each block, and its speed depends on buffering them.
We could give zeros to every successor that is open for writing, but Fortran opens for writing by default, so a restart would silently read them.
The other opens beside a live writer, or [looks like one of the dead run's ranks](bugs/LC3-quick-rerun-leaves-a-lost-tail.md), so that nobody is fenced and it is no successor. Truncating or replacing the file mends both.

## Thirteen breaks of the first draft

| Break | Now |
|---|---|
| 1. m + 1 grants are too few at 4+2. | A claim takes a write's quorum. |
| 2. A lapsed holder goes on buffering. | It reads its clock. A frozen machine is the stated exception. |
| 3. Grants ignore watches. | They recall them. |
| 4. Compaction fills gaps with zeros. | It gives up. `SEEK_HOLE` counts open claims as data, which is not modelled. [Appends wait](claims-in-use.md#an-append-beside-a-silent-holder). |
| 5. Sizes can be short. | See the rules for `stat`. Widening first is the rule that `truncates.cc` checks for writes. |
| 6. A claim covers synced bytes. | Only vacant bytes are claimed, and flushed bytes take no more writes. |
| 7. Nobody knows what to rewrite, and sieving reads first. | Claims are stored, and a rerun ends them. A sieve's writes make none. |
| 8. Truncates deadlock. | Flushes pass bars. Giving up needs no flush, so either rule alone would prevent the deadlock. |
| 9. A failed flush has no exit. | Its bytes stay claimed, and give `EIO` until they are rewritten or cut off. The rest is released. |
| 10. A paused node stalls healthy ranks. | For 2.2 s, on its claimed bytes only. Nobody fences it. |
| 11. Two flushes deadlock on partial grants. | A flush recalls no claim, and waits for none. |
| 12. The buffer needs the metadata service to send. | Neither the right to buffer nor a flush does. |
| 13. Renames do not fail. | A file's do, and [a directory's](claims-in-use.md#a-directorys-rename). Writing a marker, or deleting the old checkpoint still gets through on another node. |

## Wrong guesses

- We thought that the token was what protects a dead rank's slab from its left neighbour. With slabs the model passes without tokens: a stream's first byte is stored or certain, and that stops the neighbour. It fails only where streams may skip bytes, and ranks interleave.
  The token stays, because ranks may also overlap, which the model leaves out.
- We first made claims and releases one after the other, so that each lost extent would follow a write. A stream then waits for its claims.
- We thought that an offered claim was unsafe at 2+2. The model finds no fault there, only at 1+2. We stage both, because `model.cc` shows that offers at k = m can land over a failed write, which these models leave out.
- A holder with m sessions, or no wait after a restart, passes at 2+2 and 2+1, where a rival's quorum meets the m + 1 twice. Both fail with spare seats.
- We thought that one look was enough for a successor. The model's first run with gaps failed.
- A successor once released the furthest bytes first, and a holder its gaps last, so that a rerun could find each lost extent from a write. Now that a rerun lists the streams, the model needs neither order.
