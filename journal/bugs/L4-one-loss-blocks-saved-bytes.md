# L4. One server lost for good leaves saved bytes unreadable until an operator acts

Status: partly fixed

## How it showed

A client died in a call, one server was lost, and another member restarted or was drained. Then (1) the saved bytes beneath the dead client's overwrite could not be read; (2) after a `fallocate`, the file could
not be opened; (3) nor could any other file that the client had been buffering; and (4) with no spare server, `status` named nobody as awaited, and `server remove` refused.

## Cause

k - 1 survivors hold the record. The member that restarted may have an old disk, so it and the silent server may have completed the record. It can be neither decoded nor ruled out.

## Fix

- (2) A record with no bytes is filled in with no fragments. k members must know of it, so that m + 1 others cannot report it as settled meanwhile.
- (3) A lapse that takes over 2 s fences the files that look settled by themselves, and commits the end of their permits and holds (`LapseInPart`). No leader takes the client back after that.
- (4) Members report a write that needs a silent member's word, and `status` names that member. The `server remove --force` that it gives needs no spare.

## What is left

(1) still waits. It needs a death in the second of an overwrite's two rounds now, because the first stores nothing.

One rule was tried in the model: an overwrite returns only once k + 1 members have its mark, and the settler drops one that none of n - 1 members has marked. No acknowledged write is lost (`marks-first-writer`).
But a reader can see the write and then the older bytes, with one old disk and one server that is only silent:

| step | `marks-first-reader` | `marks-first-marked-reader`, where a reader needs a mark too |
|---|---|---|
| 1 | B, C and D store the record. | The same, and D marks it. |
| 2 | A reader hears all three, and returns it. | A reader hears D, and returns it. |
| 3 | B restarts with an old disk, and D falls silent. | The same. |
| 4 | A, B and C have no mark, so C drops the record. Reads give the older bytes. | The same. D has also reclaimed what lay beneath. |

To mend that, reading and reclaiming would both have to wait for a second kind of mark, which says that k + 1 members have the first. So the wait was kept.

A rule that drops nothing looks better. The first round of an overwrite would carry the fragments, which members keep aside as sources only, and the second would make them holders. Whatever any member holds
could then be decoded with one server lost. It passes in the model beside restarts (`staged-2+2`), if a member keeps its fragment when the settler drops the record. It is not built. When such a fragment may be freed,
and how it passes to a successor, are not modelled, and each overwrite would wait for two syncs.

## Test

In `sim/src/doubts.rs`: `a_fallocate_in_doubt_is_filled_in_with_no_operator`, `a_write_in_doubt_holds_up_no_other_file_of_its_dead_writer`,
`a_member_that_no_spare_can_replace_is_awaited_and_its_removal_ends_the_doubt`, and `known_bug_l4_…` for what is left.

## Cost

A new command, a flag in each lease's row, and a field in `SeatReport`. A lapse that is stuck asks each server once every 2 s. These still wait for an operator: the bytes of a write in doubt; the locks and opens
of its file, if its dead writer had it locked or buffered; and that writer's exclusive locks on other files. A new leader does not know a dead client's locks, so it takes each file that the client had open for locked.
