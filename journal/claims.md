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

Members of the core count open claims as used room (`room-without-reserving`). The other seats never hear of a claim, so they keep a margin that only flushes may use (`room-without-margin`),
and a holder stops claiming when one of them has only that left (`room-without-heeding`). **This is not exact.** It holds while the margin is at least all the claims that can be open on a seat (`room-small-margin`).
Sending claims to every seat would make it exact, at 20 messages for 9 at 16+4.

## A rerun over lost claims

A forecast covers bytes that the program never meant to write: holes, and everything past the end. MPI-IO does not truncate, so a rerun never touches those. They would give `EIO` for good, and make the file too long.

**No rule can have everything.** Take two histories. In one, the holder wrote byte b, and died before its flush. In the other, b was an intended hole. The disks are the same. Now a second program writes up to b, and closes the file.
After the first history b must not read as zero, and after the second it must. `rerun-no-exception` shows it for our rule, and the argument holds for any that forecasts.

| Option | Verdict | Shown by |
|---|---|---|
| Do nothing | The rerun ends with the wrong size. | `rerun-no-takeover` |
| A successor's first sync turns all lost bytes into holes | It is the old buffer's rule. A program that patches a header publishes zeros. | `rerun-whole-file` |
| It ends a claim whose first lost byte it has rewritten | The holder may die after its last flush, and then that byte is past the end. | `rerun-after-overwrites` |
| It ends the claim in which it stops | The next chunk's claim stays. | `rerun-within-chunk` |
| A claim falls once some earlier byte of its stream is rewritten | Not modelled. A rerun that stops early would drop claims with no look at what lies between. |  |
| Claim only the bytes of the call in hand | Not modelled. No holes are claimed, but each call waits for a round, which is the cost that we set out to remove. |  |
| It releases the lost bytes that directly follow each run that it has written | Sound, if a stream makes its claims one after the other, and releases them in reverse. That is two or three round trips a chunk, in series. | `rerun-one-by-one`, `-detached-claim`, `-holder-near-first` |
| **The same, and it looks on past holes, for claims that a hole proves empty** | Chosen. A stream can make and release many claims at once. | `rerun-slabs`, `-interleaved` |

Both rest on this: **a stream's claims follow a byte that the job writes.** A rerun writes that byte too, whatever its number of ranks. So once it has finished, each lost byte that is left lies after the end of some rank's run.

When claims are made at once, a death can leave the third without the second. So each claim names its *anchor*, which is how far its stream had come when it asked. A stream leaves no gap, or [releases its gaps last](rewrites.md#gaps), so a hole between the anchor and the claim proves that the claim took no write.
For example, a stream ends at 15 MiB, and its node dies when the release of 15 to 16 MiB has landed and that of 16 to 32 has not. The rerun's run ends at 15 MiB too. It finds a hole there, looks at 16 MiB, and releases that claim, whose anchor is 12 MiB.

| Rule | Without it | Shown by |
|---|---|---|
| A *successor* is a descriptor whose fencing token, at its open, was above the claim's. | A surviving rank that has written inside a dead neighbour's claim closes, and zeroes the rest. | `rerun-without-token`, `-adopted-token` |
| It spares a claim whose holder still has a session. | A truncate raises the token beside live holders. | `rerun-live-holder` |
| From a hole it looks on, at the start of each later chunk. A claim of its own run counts as a hole. | A lost claim stays past the end. | `rerun-stops-at-holes`, `-stops-at-peers` |
| There it releases a claim only if the hole is at or after the anchor. A stream leaves no gap. | It zeroes another stream's writes. | `rerun-ignoring-anchor`, `-with-gaps` |
| It releases the furthest bytes first. | It dies between two releases, and the next rerun misses the rest. | `rerun-successor-near-first` |
| If a call may claim its own bytes, the claim calls those *certain*, and a successor stops there. Otherwise a stream's first write is stored, which does as well. | The rank to the left finishes, and the dead rank's slab becomes a hole. | `rerun-without-certain` |
| While it has an `fcntl` write lock on lost bytes, it reads them as zeros. | MPI-IO's data sieving reads before it writes, and fails. | `rerun-sieving` |

Programs that create with HDF5 or netCDF truncate or replace the file, and so need none of this.

### What is given up

- **If a successor writes up to or into a run of lost bytes, stops there and syncs, the rest of that stream's lost bytes become a hole.** They may have held writes that had returned. That takes a second failure, or a rerun that writes less.
  The file is then what the rerun would have left if the first run had never written those bytes. It is narrower still if a killed program's close releases nothing, which the model also allows.
- A successor's read under a write lock gives zeros for lost bytes. The code [narrows that](claims-in-use.md#a-rerun) to an MPI rank's lock on a bounded range, and fails the unlock unless the bytes were written back.
- A size that included a silent holder's claim can shrink with no truncate, by bytes that nobody could read.
- Until a rerun, a hole or an end that a dead holder had claimed gives `EIO`, even in a file that was synced earlier.

Two reruns still fail, with an error and no wrong byte. One reads lost bytes with no lock before it writes them, as a collective MPI-IO write with holes does, or HDF5 in a file that it has reopened.
We could give zeros to every successor that is open for writing, but Fortran opens for writing by default, so a restart would silently read them.
The other opens beside a live writer, so that nobody is fenced and it is no successor. Truncating or replacing the file mends both.

## Thirteen breaks of the first draft

| Break | Now |
|---|---|
| 1. m + 1 grants are too few at 4+2. | A claim takes a write's quorum. |
| 2. A lapsed holder goes on buffering. | It reads its clock. A frozen machine is the stated exception. |
| 3. Grants ignore watches. | They recall them. |
| 4. Compaction fills gaps with zeros. | It gives up. `SEEK_HOLE` counts open claims as data, and appends measure as `stat` does. Those two are not modelled. |
| 5. Sizes can be short. | See the rules for `stat`. Widening first is the rule that `truncates.cc` checks for writes. |
| 6. A claim covers synced bytes. | Only vacant bytes are claimed, and flushed bytes take no more writes. |
| 7. Nobody knows what to rewrite, and sieving reads first. | Claims are stored, and a rerun ends them. A read with no lock still fails. |
| 8. Truncates deadlock. | Flushes pass bars. Giving up needs no flush, so either rule alone would prevent the deadlock. |
| 9. A failed flush has no exit. | Its bytes stay claimed, and give `EIO` until they are rewritten or cut off. The rest is released. |
| 10. A paused node stalls healthy ranks. | For 2.2 s, on its claimed bytes only. Nobody fences it. |
| 11. Two flushes deadlock on partial grants. | A flush recalls no claim, and waits for none. |
| 12. The buffer needs the metadata service to send. | Neither the right to buffer nor a flush does. |
| 13. Renames do not fail. | A file's do, and [a directory's](claims-in-use.md#a-directorys-rename). Writing a marker, or deleting the old checkpoint still gets through on another node. |

## Wrong guesses

- We thought that the token was what protects a dead rank's slab from its left neighbour. With slabs the model passes without tokens: a stream's first byte is stored or certain, and that stops the neighbour. It fails only where streams may skip bytes, and ranks interleave.
  The token stays, because ranks may also overlap, which the model leaves out.
- We first made claims and releases one after the other, to need no anchor. A stream then waits for its claims.
- We thought that an offered claim was unsafe at 2+2. The model finds no fault there, only at 1+2. We stage both, because `model.cc` shows that offers at k = m can land over a failed write, which these models leave out.
- A holder with m sessions, or no wait after a restart, passes at 2+2 and 2+1, where a rival's quorum meets the m + 1 twice. Both fail with spare seats.
- The first model of the rerun looked for lost bytes again before each release, and so failed "nearest first" with no crash at all. It now looks once, as code would.
