# A write takes one round

## The problem

Every write took two rounds to all n members: the fragments were staged, and then the record was sent. For a 1 MiB call at 16+4 that was 50 requests, and twice the wait for the disks.
A throwaway build that skipped the first round saved a quarter of the servers' CPU, and a fifth of the mounts'.

The first round did two jobs. Staging kept a record decodable after a loss ([A10](bugs/A10-first-write-in-doubt.md)), and the intent kept a dead writer from landing late ([L3](bugs/L3-dead-write-replaces-later-one.md)).

## The design

A quorum of k + 2 replaces the staging, and a condition that each member tests replaces the intent. The rules are [below](#the-rules).
Each weaker rule fails in the model, and has a switch and a scene in `testing/sim/src/scenarios/offers.rs`.

| weaker rule | what goes wrong | model | switch |
|---|---|---|---|
| Complete on k + 1 tentative holders | A returned write is dropped | `without-fast-quorum` | `CompleteOfferEarly` |
| Confirm on k; fill without staging; count no tentative holder | Saved bytes wait for a lost server | `without-confirming-above-k`, `-staged-fill`, `-outvoting` | `ConfirmAtK`, `FillUnstaged`, `NeverOutvote` |
| Count every tentative holder | A returned write is dropped | `without-one-waverer` | `OutvoteWithAll` |
| A blank member adopts as a sound one | The same. Only the exhaustive search found it | `without-adopting-as-blank` | `AdoptAsSound` |
| A successor forgets that its former was tentative | Saved bytes wait | `without-handing-tentative` | `HandOverAsFirm` |
| Take an offer beneath a higher record | A stale read | `without-highest` | `OfferBeneathHigher` |
| Take an offer in a range that is not vacant | A dead writer lands late | `without-calm` | `OfferOverRecords` |
| The same, if nothing is there above a version that the writer names | The same | `nothing-above-x` | |
| Intents leave a range vacant; a member stages what it declines | The same | `without-disturbing-intents`, `-discarding` | `OfferOverIntents`, `StageDeclinedOffer` |
| Offer at k = m, or in an epoch not yet entered | It lands over a failed write that was read | `without-k-above-m`, `-proven-epoch` | `OfferAtAnyCode`, `OfferInUnprovenEpoch` |

The scenes of the last three switches stop once k members keep the dead writer's fragments. Only the model goes on to the settler that fills them in.

## What the first rules missed

- **Old disks that the service has noticed.** Such a disk can go back from firm to tentative. It then counted as a restarted member, beside a second one that counted as blank, and a returned write was dropped
  (`without-once-blank`, `OutvoteOnceBlank`). So a member that stops being blank notes that on its offers, which then count for nothing.
- **The frontier** ([D42](bugs/D42-killed-write-outlives-a-truncate.md)). A staged write that can take effect has left a trace on a quorum. A dead writer's offer may have left none, and its range is vacant. So a member that
  has named a file's frontier declines that file's offers with older cursors (`offers-without-frontier`, `OfferBeyondFrontier`).
- **Stamps.** The first round checked the writer's clock before anything was stored. Priming now does, and a writer that still finds its stamp wrong writes again (`OfferUnprimed`).
- **A returned write beside one silent member.** At m = 2 a reader then sees k + 1 tentative holders. If the writer has died before its marks, members confirm the offer themselves, so no new epoch is needed.

## Warming up

A client must know that k + 1 members are in the epoch, and it needs their cursors.

| option | verdict |
|---|---|
| Stage the first write to each group | A rank with a 100 MiB slab touches most groups once, so it would seldom offer. |
| Ask every server at the open | The cost of an open would grow with the cluster. |
| **Ask the members that have not answered for 10 s, and have each speak for all its groups** | Chosen. It waits for no disk, and costs a burst of writes at most one request for each server. |

## The table behind cursors

At first an overwrite could be offered too, if nothing had arrived in its range since the writer's cursor. That was [EX14](bugs/EX14-dead-offer-blocks-saved-bytes.md), and the table is gone.
A hash of blocks would need no eviction, but ranks' unaligned neighbours would disturb one another. A plain list would cost an offer one step for each arrival since its cursor, which is tens of thousands with 16,384 ranks.
So it was a ring of exact ranges, chained by chunk.

## Sending

A record had a boxed future, a channel and a share of a `FuturesUnordered` for each member and round, a task for its stragglers, and nearly always a copy of a late member's fragment.
It is now one object, into which the connections' tasks put their replies. The writer is woken once. Stragglers share one timer for each client, and a fragment is copied only if it is deferred or joins a backlog.

Acknowledgements also say how far the file is known to reach. So in a shared file a call's records go out together, and still make no hole.

## Costs

- At m = 2 an offer needs every member. Beside a dead or slow one a write is staged, as before. To offer and confirm it took as many rounds, but kept the record undecided for both, and readers of busy bytes then waited 509 ms where 350 is allowed.
- An offer of an overwrite is declined, which costs a third round and the bytes twice. After each failure a writer stages twice as many records, up to 64, before it tries again.
- If m members fail together, the next offer reaches only k, and reads of its bytes wait until one is back. That used to take a failure between a write's two rounds. Later writes are staged, because members that have failed must be primed again.

## Not done

- **Marks by range.** Each mark still carries its header, and takes a step of its own on each member. A throwaway that sent none saved a tenth of the servers' CPU, which bounds the gain.
- **What each change gains by itself.** The offers and the new sending came in one commit, and were not timed apart.

## The rules

For an offer:

| rule | why |
|---|---|
| A member declines an offer unless it has caught up, and knows no higher record, intent, cut or floor. | Among k + 1 members is one that knows each earlier write, so the offer is above them all. |
| The range must also be vacant, and the member must not have named the file's frontier since the offer's **cursor** (`store/src/frontiers.rs`). The writer had that from the server before it last saw its caller alive. | A dead writer's offer then cannot land over a later write. |
| A client offers only where k > m > 1, and k + 1 members have said that they are in the epoch. If no recent write has shown that, it **primes** them (`client/src/data/priming.rs`). | Otherwise a later write could get a quorum that the offer does not meet. |
| The settler may count one tentative holder as a restarted member that lacks the record, unless it has been blank since. If m > 2, [all count](bugs/X11-offer-waits-for-two-silent-members.md) beside m - 1 lackers that have caught up. Before it fills an offer in, it has k + 1 members keep a fragment. | With one server lost beside restarts, every offer can then be decoded or dropped. |

**Staged write.** A write whose offer too many decline takes two rounds under a new version, and so does an append, a `fallocate`, any write at 2+2, and one to a group with m - 1 outliers. Each round is tagged with the epoch, and waits for k + 1
acknowledgements that include a witness set.

1. Each member **stages** its fragment on disk (`store/src/shard/staged.rs`). It remembers the range and version as an **intent**, in memory until its epoch ends (`store/src/intents.rs`),
   and names the highest record or intent that overlaps. If that is higher than the write's own, the writer goes above it, and repeats the round.
2. The writer checks that its caller still lives, and sends the record. A member that has staged the fragment needs only the header.

This orders writes that follow each other whatever the clocks say, even if the first has failed and its messages arrive late. Versions rise with epochs, and within one the later writer's
first round hears of the earlier intent. A buffered write may outlive its caller, but only if no member of its first quorum knew another record or intent in its range.

Staging is what lets one server be lost beside restarts: whatever any member holds can still be decoded.
A staged fragment is a source for the settler and nothing else, so it never takes effect by itself.
It counts only once its member knows the record, which the settler can have it inherit. A fill needs k seats to keep a fragment, even one with no bytes. A leftover is freed once it is covered, or once all n members have caught up in a later epoch, have no formers,
and lack its record (`store/src/workers/staged.rs`). Otherwise its file is settled first.

With one parity, a compaction is staged too, but those fragments are no sources. A member frees its own when it takes a record beneath the compaction. If k members still have theirs, staged or held, the settler has them store it.
