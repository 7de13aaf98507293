# L4. One server lost for good leaves saved bytes unreadable until an operator acts

Status: fixed. The last section has the present rules for a fence.

## How it showed

A client died in a call, one server was lost, and another member restarted or was drained. Then (1) the saved bytes beneath the dead client's overwrite could not be read; (2) after a `fallocate`, the file could
not be opened; (3) nor could any other file that the client had been buffering; and (4) with no spare server, `status` named nobody as awaited, and `server remove` refused.

## Cause

k - 1 survivors hold the record. The member that restarted may have an old disk, so it and the silent server may have completed the record. It can be neither decoded nor ruled out.

## Fix

- (1) A write is **staged**: its intent carries the fragments, and k + 1 members have them on disk before any may hold the record. So whatever a member holds can be decoded with one server lost, and the settler
  fills it in. Nothing is dropped that was not before. [one-round.md](../one-round.md#the-rules) has the protocol. The model showed that it needs these rules too:

  | rule | otherwise |
  |---|---|
  | A staged fragment counts only on a member that knows the record. A member that reports a lock's epoch as settled frees its staged fragments in that step. | The record could land after its lock had passed on, or be read and then dropped. It is not enough that any k members know it, because one that restarts inherits the header. |
  | A member that drops a record stages its fragment again. | A member that missed the drop could bring back a record that nobody can decode. |
  | A leftover is freed only when all n members have caught up in a later epoch, have no formers, and lack the record. | Likewise. |

  A lock's fence frees the staged fragments, so afterwards a record that a slow or silent member still holds can only be dropped. But members that restarted inherited its header, and then no longer counted against it.
  Now a member that is caught up, knows that the epoch is settled and has no unmarked record of it **notes** that on its own disk, and inherits no such record again. Nor does it take a fill of one, which an old disk elsewhere can have set going before the fact was known.
  So any disk that has the note, however old, has the mark of each that its member helped to complete.

- (2) A record with no bytes is staged too. At first it was filled in with no fragments, which was [O31](O31-empty-fragments-outlive-a-fence.md).
- (3) A lapse that takes over 2 s fences the files that look settled by themselves, and commits the end of their permits and holds (`LapseInPart`). No leader takes the client back after that.
- (4) Members report a write that needs a silent member's word, and `status` names that member. The `server remove --force` that it gives needs no spare.

## What that left

(1) could still wait in two cases. In each, k - 1 survivors hold the record, and the loss and the restarts come before they have dropped it.

- The fence has freed the staged fragments, and fewer than m survivors have made their note. That lasts one round trip, unless the fence is interrupted, or they were not caught up, or their seats have changed hands since.
- A former with a staged fragment has been let go. Nothing was tried for this.

To make the note in the step that frees the fragment would close the first. That was built in the model, and fails S6 (`without-clearing-on-fact`): a fill that is on its way completes the record on a member that has made its note,
and that member's disk then goes back to the note. If the member refuses the fill instead, the model finds nothing unsafe (49,553,009 states). But beside a lost member, one note would then be enough to block a fill and too few to allow a drop. That is an argument: the model's S4 leaves those states out.
What is needed is a vote that can be taken back:
fills and fences would each have to be accepted by a quorum first, with their epochs as ballots, and the fence would free nothing. That replaces the rules by which locks pass on, and was not built.

Another rule was tried in the model: an overwrite returns only once k + 1 members have its mark, and the settler drops one that none of n - 1 members has marked. No acknowledged write is lost (`marks-first-writer`).
But a reader can see the write and then the older bytes, with one old disk and one server that is only silent:

| step | `marks-first-reader` | `marks-first-marked-reader`, where a reader needs a mark too |
|---|---|---|
| 1 | B, C and D store the record. | The same, and D marks it. |
| 2 | A reader hears all three, and returns it. | A reader hears D, and returns it. |
| 3 | B restarts with an old disk, and D falls silent. | The same. |
| 4 | A, B and C have no mark, so C drops the record. Reads give the older bytes. | The same. D has also reclaimed what lay beneath. |

To mend that, reading and reclaiming would both have to wait for a second kind of mark, which says that k + 1 members have the first.

## Test

`sim/src/scenarios/overwrites.rs` has (1), beside a restart, a drain and a power cut, at 1+2 to 8+2, and `a_record_that_a_fence_has_passed_by_is_dropped_beside_a_loss`. In the model, `staged-*` and `cleared-*`.
In `sim/src/scenarios/doubts.rs`: `a_fallocate_in_doubt_is_filled_in_with_no_operator`, `a_write_in_doubt_holds_up_no_other_file_of_its_dead_writer`,
`a_member_that_no_spare_can_replace_is_awaited_and_its_removal_ends_the_doubt`.
Each of the four parts was taken out by itself, and its tests then failed. So did a test when a fence freed no staged fragment, and when leftovers were freed early.
For the rules that a stager must know the record, and that a dropped fragment is staged again, no failing test was seen outside the model.

## Cost

For what a write pays, see [A10](A10-first-write-in-doubt.md#cost). A dead writer's staged fragments take room, and count against its user, for about a minute, or for as long as a member is silent. Two write modes, a table, and a field each in `Poll`, `Polled` and `CheckSettled` are new, and a lock's fence takes one more round. The note is a new field in each file's row.

For (2) to (4), a new command, a flag in each lease's row, and a field in `SeatReport`. A lapse that is stuck asks each server once every 2 s. These still wait for an operator: the bytes of a write in doubt; the locks and opens
of its file, if its dead writer had it locked or buffered; and that writer's exclusive locks on other files. A new leader does not know a dead client's locks, so it takes each file that the client had open for locked.

## On real processes (EX10)

Independent testing of the documented limits, by a model, at e16078b, staged the first case that is left, in 4 of 4 runs. At 2+2 a node died with a lock, the power failed while the lock passed on, and one server never returned.

## The fix for the rest

**A fence frees nothing until the group knows that the epoch is settled** (`meta/src/cluster/settlements.rs`).

| rule | the model without it |
|---|---|
| Staged fragments are freed last. | `without-freeing-last` is stuck. |
| If a settled member has any, m + 1 members *seal* the file: they take no fill of it for the rest of the group's epoch. | `without-seal-refusal` |
| The service then commits a note, unless that epoch has ended. A restart ends it, so seals need no disk, and an interrupted fence needs no undoing. | `without-commit-in-epoch` |
| A later settler asks for the notes before it fills in what fewer than k hold. | `without-asking-service` |
| Once the fact is known, k + 1 members with no mark drop the record, whether or not they have restarted or moved ([K7](K7-two-old-disks-revive-a-dropped-write.md)). | `without-dropping-on-fewer` is stuck. |

Ballots among the members were worked through, and not built. They need a stored epoch for each seal and each fill, a round before every fill, and a hand-over of both when a seat moves.

**A former is kept** until k + 1 members report, and none has a staged or unmarked write from its time (`without-keeping-stagers`). Members have the service settle the files of such leftovers ([L50](L50-failed-writes-pile-up-while-degraded.md)).

The tests are `a_record_is_decided_beside_a_loss_…` in `sim/src/scenarios/overwrites.rs`. The model's S4 no longer leaves out the states in which a fence has begun.

A fence that finds staged fragments costs two more commits, and one that finds none takes a round less. The first fill from staged fragments in an epoch waits for the service.
A former can be kept for as long as a member cannot decide an older write. The service has a new table, two commands and two requests.
