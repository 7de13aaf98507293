# Claims in use: other nodes, real programs, and the simulator

[claims.md](claims.md) has the rules, and [write-behind.md](write-behind.md) the first build. That build kept the rules only among nodes with the switch, and only for the programs that we had tried.
This entry is about the gaps. The real-process figures are from a development build on four cores of a very busy machine, so trust the ratios and not the rates.

## A `stat` asks the holder

**The problem.** A lookup measures the file, and a measure recalled the claims past the stored end. The kernel serialises a mount's lookups, so with 64 ranks on capped links the last open took 5 to 10 s, spent waiting for the last rank's flushes.
Meanwhile the early ranks claimed the late ones' slabs. A program that called `fstat` after each write ended its own stream each time.

| Option | Verdict |
|---|---|
| A lookup gives no exact size | It mends the open, but not `ls -l` or `fstat`. The kernel also keeps the size that a lookup gives. |
| The size is the claim's end | Wrong for a live writer: `tail -f` and `cp` would read past the end. |
| The holder flushes, and keeps its claim | The asker cannot tell which flush is the last that it must wait for, and each `stat` makes a short record. |
| **A member asks the holder how far it has written** | Chosen. The model had it already (`claims-stream-without-high-water`). |

The question goes out as a notice on the holder's watch session, and the answer comes back with its next renewal. It names the claim's version, because another stream may have claimed what this one has released.
The size that results is never remembered, like that of a lost claim. Reads at the end, appends and sizes that are kept under a watch still recall.
A proxy's reply now carries that size too. Before, a proxy that met a lost claim gave up, and every client asked every group.

With a `stat` after each of 128 calls, the file has under 96 records, by the mount, `stripeline run` and the C API. We did not repeat the run with 64 ranks.

## The service has a rename close the claims

**The problem.** The client looked for claims before a rename, and only if it had the switch. So any other node published a file with a loss, and each rename on a node with the switch cost a lookup.

| Option | Verdict |
|---|---|
| Every client looks | A second request for every rename in every cluster. |
| The service surveys the file | The leader would wait 4 s for a silent holder, and must then read to tell an open claim from a missed mark. |
| A row for each writer that may stream | A row more for each open, and a restore forgets it. |
| **The service refuses if some writer has not reported, and the client closes the claims and asks again** | Chosen. A writer reports its size only once its claims are closed, so the evidence was there already. |

The mover's own writer is exempt, or "write, close, rename" would always pay: a close is reported lazily. A client that has lost a claim gives up that exemption.
A single row says that some client has ever written behind. Without it, a cluster that never does would need its storage servers to rename a log that is open elsewhere.

**Our mistake.** We took "the size is known" for "every writer has reported". But a truncate makes the size known again, whatever is lost below it, and a rerun's `ftruncate(total)` does just that.
Independent testing, by a model, renamed such a file. A truncate that does not empty the file now leaves a mark if the size was unknown before it.

**Another mistake.** Any sighting of a release counted, since a release is true whoever says it. But a silent holder can leave one on a single member. Independent testing, by a model, wiped such a server once:
a rename had succeeded, and the unwritten end of the claim then gave `EIO`. No written byte was involved.
Before a file is published, a release now counts only if it is complete, and an undecided one goes to a settler. Other reads and sizes still take any, so for them a hole can turn into lost bytes. The model has this rule (`claims-publish-any-release`), and a unit test stages it.

## A directory's rename

**The problem.** Many programs write `ckpt.tmp/` and rename the directory. That published a file with a lost claim, because only the moved inode was checked.

| Option | Verdict |
|---|---|
| The client walks the tree | `mv` of a million files would read them all, and the mover may have no right to list them. |
| A count of unreported writers in each directory | Every open for writing would change a row in each ancestor, on the leader. |
| The service walks the tree, if that is small | Exact and cheap for a checkpoint of a few files. It is no answer for 16,384. |
| The service traces each file that has a writer up to the root | It costs as much for an empty directory as for any, and grows with the cluster's open files. |
| **The first for up to 256 entries, and otherwise the second, in pages of 256** | Chosen. No request does more than that. If the first page is the last and is empty, the rename costs no second request. |

The files whose writer had ended with no report could not be listed, since all that showed it was a missing row. So the mark that a truncate used to leave is now made at the writer's end, which also makes it independent of truncates.
The model has the refusal and the mark (`claims-publish-blind-directory`, `-by-known-size`), but not the search. We did not time a rename. These limits remain:

- A file keeps its mark until it is emptied or deleted, so each rename of its directory surveys it again, even after a sound rerun.
- A writer that a restore has forgotten is not found. A file's own rename still finds its claims.
- In a large tree, only a file's first 16 names are traced.

## A live node keeps its buffers

**The problem.** A flush had the deadline of a call. So an outage of five minutes lost returned writes on every node, though none had died, and so did disks that another program filled for 12 s. Independent testing, by a model, found both.

| Option | Verdict |
|---|---|
| Drop the buffer once a call has waited for it in vain, as Linux does after a failed `fsync` | A periodic `sync` on the node would then lose a job's writes. |
| **The flush has no deadline, and the calls that wait for it have** | Chosen. A late flush is as safe as a paused holder's, since its version is fixed and a fence refuses it. The streams' memory is bounded as before, and other writes go through when it is used up. |
| The same on full servers | A stream keeps its file open, so `rm` of the file that filled the disks would free nothing, for good. There the flush still ends at the deadline, and waiting calls get `ENOSPC` at each refusal. |

A client that ends waits for one deadline, and then gives its flushes up and reports the loss. A waiting call gets at least 4.7 s, whatever its deadline, because a stream's end may have to outwait a silent reader.

## A live holder stays in sight

**The problem.** A reader took a holder for dead once no member had had a session with it for 4 s. But a restart, a reset or a new epoch ends a live holder's sessions, and it began no new ones.
We had assumed that 4 s were enough to flush. They are not if enough servers are back for a read but not for a write, or if the flush is slow. Reads then gave `EIO`, and sizes covered the whole claim, even on the holder's own node.
The simulator met that twice in 4,000 seeds (1000406 and 1003159), each time after a blackout. No byte was lost.

| Option | Verdict |
|---|---|
| Count the silence only while a write quorum answers | It leaves the slow flush, and a dead holder's file would have no size in a degraded group. |
| Ask the metadata service whether the holder's lease stands | Reads ask nothing of the service. |
| **The holder has the members watch its open claims again** | Chosen. It is the request that reserves a claim, with no test of vacancy. It is sent only after a session has ended, and only to members without one. |

The new sessions give no right to buffer and confirm no write, so no rule of the models changes. There a reader's recall is only a hint.
The price: while a holder lives and cannot flush, readers of its bytes wait up to their deadline, and no longer fail after 4 s.

Seed 1008792 then showed a second way to the same error. A read had met a claim and recalled it. The holder's flush was complete, and the servers lost power before it was marked.
The read passed over that undecided flush as a write that had begun after it, so it still found the claim open, and now with no holder. A read now waits for the flushes of each claim that it first met. `attempts.cc` has no claims, so only a unit test stages this.

## The holder forgets its own losses

A failed flush used to go into the list of lost ranges that [permits](permits.md) need. Independent testing cut a node off, reran its job elsewhere and brought the node back: it could not read the sound file, and would not have until someone emptied it.
The servers know which bytes are lost, so the node now only fails the descriptors that were open at the time. After a fence it fails only the fenced writer's.

## A rerun

| Problem | Found by | Fix |
|---|---|---|
| A live node failed a flush, and closed the file. Nobody had lapsed, so no token rose, and no rerun was a successor. | The first 600 random seeds, once | The node reports it, and the next lone writer is fenced as after a death. |
| Data sieving reads under a write lock before it writes. | Known | Lost bytes are zeros to that read. We could have released them instead, but then a program that only locks and reads would erase the evidence for everybody. |
| Any covering write lock gave zeros, so a database that locks the whole file and reads got a wrong answer. | Independent testing, by a model | The lock must not run to the end of the file, and `fsync` and `close` fail while any of them is still lost. A program that locks each record, and only reads, still gets the zeros before that error. We tried a lock on exactly the read's bytes, and Open MPI's ROMIO then got `EIO`. |
| That was still a wrong answer for a database, whose calls are exactly those of a sieve: lock, read, change, write, unlock. If it wrote the record back, no error followed at all. | The same | No rule about calls can tell the two apart, so the mount asks who calls. Only an MPI rank gets zeros, by its launcher's variables, and its unlock now fails too. A short read instead of zeros was no way out: a sieve would write its buffer's old contents over the sound bytes that follow. |
| An MPI rank still read zeros for writes that had returned, by a guess from its environment. | Reading the manual against the promise | That exception is gone, with all its code. A write under a write lock on a range is now synchronous, so a sieve's first run leaves nothing lost. ROMIO holds one lock for a whole call, so its pieces of 512 KiB no longer overlap in time. We did not time that. |
| A rerun by the C API, or by `stripeline run` with `O_DSYNC`, left the dead claim past the end, because its mount never saw where the writes ended. | The same | A successor gets no pass to write while the file has earlier claims. That costs one survey for each node, on a file that has ever been fenced. |
| `fallocate` took a silent holder's claim for the size and did nothing, so the file shrank when the claim ended. | The same | It goes by the stored size. |
| Each `fsync` looked at 17 chunks one after the other, which missed a short deadline on a slow network. | A random seed | It looks at them all at once. |
| Sieving met the lost claims one after the other, and waited 4 s for each: 56 s for 192 MiB. | Real MPI-IO | A fence recalls every earlier claim, so the 4 s count from the rerun's open. |

We killed one of two mounts under a job of 64 MiB at 8+2, and ran the job again at once. Each rerun ended with a sound file, and the earlier checkpoint was unharmed. One run each:

| The rerun | Seconds from the kill to its end | The same job undisturbed |
|---|--:|--:|
| Plain writes, with a `stat` after each | 14.3 | 6.4 |
| MPI-IO slabs | 3.1 | 1.2 |
| MPI-IO with data sieving | 10.3 | 3.9 |
| Parallel HDF5 | 3.3 | 1.9 |

There the MPI jobs had the file open within 3 s. A node that only falls silent should first cost its lease of 15 s, which we did not time on real mounts.

## A call for each variable

Each rank writes 1.2 MiB of every variable, with a barrier after each. No call follows the last, so nothing can be forecast, and everyone waits for the slowest group 24 times.

Such a call now gets a stream of its own, which claims just its bytes. Those are *certain*, so no rerun releases them. The call waits for two rounds of headers, which overtake bulk data, and its flush overlaps the barrier.
A descriptor's first write is left out, because a small file's close would wait for it anyway. After a refusal, which is what an overwrite gets, the next 1, 3, 7 and up to 63 calls do not ask.

32 servers at 8+2 with links of 10 Mbit/s, 12 mounts, and 345 MiB. One build, the three in turn. One file of variables was read back and compared.

| Calls | MiB/s | Median, of slabs |
|---|--:|--:|
| Slabs, written behind | 25.2, 19.5, 23.8 | 1 |
| A call for each variable, written behind | 22.0, 21.7, 20.2 | 0.91 |
| The same, in a directory with `--no-buffered` | 10.6, 11.4 (the third was cut off) | 0.46 |

The worst pair is 0.85. We did not run `bench/variables.c`, whose collective buffering makes other calls.

## `stripeline run` and the C API

| Option | Verdict |
|---|---|
| The process holds claims itself | Killing it would lose its writes. |
| Large calls stay direct, and small ones go to the mount | A direct write needs the node's streams ended first, so a program that mixes sizes would get neither. |
| **The mount takes every plain write** | Chosen. It is then as fast as the mount by construction, and no faster. |

The C API's header promises that a write is on disk when it returns. So that stays, and `STRIPELINE_WRITE_BEHIND` is a flag of the open.

## The servers' watches

With 16,384 streams on one file, the servers' profiles were led by searches of B-trees. One cause is plain from the code: each write scanned all the watches of its file, up to four times, and claims were most of those.
Claims' watches now have an index of their own, by their first byte. We have not measured that at scale.

## The simulator

Workers write runs of calls, mostly at the file's end, and a fault of its own strikes a client as it buffers a write. The judge is told only whether a write was buffered.
The checker stays the strict one, in which a write counts from the moment that it returns. `tools/checker/src/streams.rs` has its two exceptions, and `testing/sim/README.md` the excuse for an `EIO`.

Our first workload buffered 15 writes a seed, and only 8 seeds in 600 ended with a lost claim. Files filled up, and faults seldom met a client. Hence the aimed fault, and more truncates.

| Promise | Sabotage switches |
|---|---|
| Synced bytes stay readable | `ClaimOverData` |
| A returned write reads back or fails, and sizes cover it | `ReadClaimAsHole`, `SizeWithoutClaims`, `HideAcceptedWrites`, `BufferAfterTerm`, `StageUnderClaim`, `BarUnderClaim` |
| Killing a program loses nothing, and no flush lands over a later change | `ReleaseAcceptedWrites`, `FlushOverLaterWrites` |
| A loss fails a rename, and a rerun ends it | `RenameOverClaims`, `LeaveLostStreams`, `ReleaseForNeighbour` |
| A full disk fails the write | `ClaimWithoutRoom` |
| A flush waits for no bar | `FlushUnderBar` |
| `syncfs` waits | `SyncAllWithoutStreams` |

A staged scene catches each. We have not yet counted how often drawn seeds do.

Plain runs draw write-behind, the read cache and spare seats in half of the seeds each. An earlier trial had failed in 5 of about 100 seeds with write-behind, though the checker rejected no answer:

| Failure | State |
|---|---|
| With a deadline of 2 s, an open timed out beside a paused holder, whose session lasts 2.2 s. | The rules allow it, and the judge does. |
| With that deadline, a call failed in the calm, in two seeds. | Not seen again. An earlier one like them was the slow `fsync` above. |
| A stalled node's create of an existing name failed with "the file was deleted", and an open took 23 s. | Both seeds pass on later code, which runs them differently. A create now tries the name again if it finds its file buried. |
| A write failed with "another node changed byte 24 while this one was stopped", on a node that no fault had touched. | One later seed at 6+2+3 met it too, and so did a staged test: see below. |

A holder that does not trust its clock needs a renewal after its last write, to prove that it was not frozen. A new epoch refused that renewal at every member at once. So a member now says, when the holder gives the session back, whether that had stood until then.
We first counted the refusal itself as proof. A staged test showed that this leaves out the writes that were accepted while the refusal was on its way.
If the servers die instead, nothing can tell "write, outage, rival" from "rival during a freeze, outage, write". There the error stays.

Before these fixes, 400 seeds with write-behind passed. After them, so did the first 398 plain seeds, which reached every rare path. Of those, 198 buffered a write under a claim, and 18 reran over a lost one.

## File times

A flush was stamped when it was sent. So it replaced a time that another node had set after the write had returned, which independent testing, by a model, found. A change of `mtime` whose reply shows another node's writer now closes the claims, and sets the time again.
Closing them first would need no second commit, but would cost every `cp -p` a survey. That left two faults. A returned write moved `mtime` only when it was stored, and a silent holder's late flush still replaced a time that had been set.

| Option | Verdict |
|---|---|
| The holder's answer to a `stat` has the time, and the flush draws a new one | The time jumps by up to 5 s with no write, so `rsync` copies again and `tar` says that the file has changed. |
| A flush keeps a write's stamp only if somebody has seen it | It leaves the second fault. |
| A `stat` asks every holder, and not only those past the end | Exact, but one `stat` of a checkpoint would ask 16,384 streams. |
| **The holder stamps each write as it accepts it. Its answer, its own `stat` and the flush all use that stamp** | Chosen (`claims-ends-times`). It costs a reading of the clock and three short locks for each write, which we have not timed. |

What remains: another node does not see the time of a write *before* the file's end until that is stored, and then sees the time of the write. So a backup that goes by "newer than my last run" can miss a write that was buffered during that run, if it was the file's last.
The time also falls back to the stored one while a holder is silent.

## An append beside a silent holder

**The problem.** An append went after a claim whose holder had been silent for 6 s. The holder returned and released what it had not written, and a log had 3.3 MB of zeros in it. Independent testing, by a model, found that.

| Option | Verdict |
|---|---|
| Append at the stored end | It replaces writes that have returned, and hides their loss. |
| Fail | `prog >> log` would need an operator after every death. |
| Wait for the lease, and fence the holder | `echo restarting >> log` must fence nobody, and a fence loses writes that could still land. Nor does it help: a release passes a fence. |
| Refuse the holder's release | A release is true whoever says it, and a rerun sends one too. |
| **Wait for 15 s of silence, and then mark the claimed bytes as unwritten** | Chosen (`claims-ends-append`). The servers had that mark already, for a size that covered a write in doubt. A late flush covers it, and a release does not. |

The 15 s are counted at the storage servers, from the appender's first recall, so the metadata service is not asked. The first append after a death therefore waits however long ago that was, unless the file has been fenced since.
The price is that a node which was only paused for that long leaves a gap that gives `EIO`, though it has lost nothing. A truncate or a write mends it.

We also guarded appends that are buffered under a permit, and then could not stage the case: a file whose holder has lapsed never gets an exclusive permit again. The guard is gone.

Other calls that use a size, which may be the end of a lost claim:

| Call | What it does |
|---|---|
| `lseek(SEEK_END)` or `fstat`, and then a plain write there | It writes after the claim, at once. **If the holder returns, its unwritten bytes become a hole.** The mount cannot tell this from a rank whose slab begins there, and a mark would leave `EIO` in that rank's neighbour's holes for good. |
| `ftruncate` to such a size | The same, since the program has named the size. |
| `copy_file_range`, `sendfile`, `cp` | They read up to that size, and get `EIO` at the first lost byte. `SEEK_DATA` counts claims as data. |
| `fallocate` | It goes by the stored size. An `ftruncate` that lengthens to less than the claim's end makes a cut. |
| A lock relative to the end | It starts at the claim's end. |
| A store to a mapping | Its page cannot be read, so it gets `SIGBUS`. |

The table is from reading the code, and has no tests of its own.

## A thaw beneath a pending change

The model has always failed a thawed holder's sync if its flush meets a bar or an intent. The code only read the bytes back, so it missed a truncate that had yet to cut, and a write whose record was still in the network.
A member now names such a change in a flush's first round. It matters only for bytes that no renewal has confirmed, so a node that was not silent never fails for it.

We could have waited for the bar to end, and failed only if the cut covered those bytes. But a flush must wait for no bar. So any bar fails them, even that of a truncate which lengthens the file.
A member names only the highest intent over the flush. If that is the holder's own, or has landed, it hides a lower one.

## A mount that wakes fenced

A flush that meets a higher token must ask the metadata service whether its writer has been fenced. In a run with elections that took up to 44 s, and two calls on that node waited for the stream meanwhile, though the file was sound.
A seek ended the node's streams first. And to divert a `sendfile`, the read gate borrows the caller's descriptor, whose close waited for the streams like any other, until the gate gave up with `EIO`.

A seek now waits only while the streams make progress, and the mount's own closes do not wait for them. A program's `close` and a page fault still do. We staged it by taking the service away, and have not found out what else made up the 44 s.

## A fenced holder ended its own lost claim

Seed 169 read zeros for a write that had returned. Its holder had been cut off and fenced, and still had the file open. It opened the file again, which made it a successor, and synced with no new write.
A successor releases the lost bytes that follow its runs, and a client's runs dated from its first open. So the holder's own stored bytes passed for a rerun's.

A client now keeps the runs since the file was last opened with a higher token, and only those end claims. The price: if a second fence comes in the middle of a rerun, its earlier runs end nothing, and the lost bytes still give `EIO`.
The model's successor is always another node, so it could not show this. Since then each descriptor keeps its own runs, which covers this case too.

## A rerun lists the dead streams

The [narrower rule](claims.md#a-rerun-over-lost-claims) needs a rank to act on lost bytes that may lie gigabytes beyond its own writes. So it cannot look on from where those end, as it did, with 17 looks for each run at every sync.
A node now surveys a file that has been fenced once, at its first write, when the rerun has few claims of its own to lengthen the answers. No earlier claim can appear after a fence, so the list stays good. A sync that has touched no dead stream sends nothing.
We have not measured the survey with many nodes.
