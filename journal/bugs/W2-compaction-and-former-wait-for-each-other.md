# W2. A compaction beneath a raised floor and a former wait for each other

Status: fixed

## How it showed

`an_old_disk_loses_no_write_while_a_server_that_is_only_out_of_reach_is_replaced` failed when its timing had shifted. Once successors no longer began compactions that they would refuse, 57 further seeds of it passed at both codes, so the wait was staged at 1+2:

1. The compactor misses its own record, which the other two members store.
2. At its next pass it lays a higher floor.
3. Its seat moves before the record is decided.

The group then stays degraded, though every server is up. Restarts do not help, and nor did `server remove --force` on the former. Overwriting the bytes does.

## Cause

If k <= m, a compaction beneath a higher floor is never filled in, and is dropped only if no seat has a former, whose book might hold its mark ([L54](L54-old-disk-revives-a-compaction.md)). A former is let go only when its successor
has no undecided record. A former that has been removed counts too.

## An attempt that was undone

For a while, a removed former did not keep such a compaction from being dropped. That lost data in the simulator at 2+2, with no disk lost:

1. Every member stores a compaction. The compactor marks it, and goes down before the others hear of that. A higher floor is laid, which the test does itself.
2. The compactor is replaced and removed. That needs no force, since a removal waits only for unmarked writes. The members drop the compaction.
3. The compactor is started again, which makes it a former like any other. Its successor restarts, reads its book, and passes the mark on.

The mark then covers the writes, and only one fragment of the compaction is left. The model did not show it, because no removed server returns there, and its removals wait for unmarked compactions too.
Passing over only formers that the group lists as forced would not end the wait either: a removal is listed so only if the group may need the server for a write.

## Fix

The wait is broken on the former's side, so the rules for records stay as they are. When a member reports such a compaction, the leader lets a seat's formers go once the successor has caught up, has read their shards, and has every fragment that they could give.
That is the rule by which a former was already let go when it was the only spare. The next epoch has no formers, and its settler drops the compaction, unless a successor has brought its mark along.

Unlike the attempt above, this is final. A former that has been let go is never read again, even if it returns.

A former that stays silent may have the only mark, so `status` names it as awaited. A plain `server remove` now ends that wait.

Two rules make the higher floor rare. A member begins no compaction while it would refuse the record. And at the codes where a floor matters, a compactor first asks the members for their headers, and gives up if one has an undecided compaction.
A floor is still raised by a failed write that is filled in, or if the earlier record arrives after that look.

An earlier plan had each successor tell the settler that it had read its formers' shards for good. That would have changed the record protocol, and the release says the same.

## Test

In `sim/src/scenarios/compactions.rs`, `a_group_heals_though_a_seat_moves_…` was this bug's expected failure. It now raises the floor itself, since the compactor no longer does, and also runs at 2+2 and 2+1.
`removing_a_lost_former_ends_the_wait_…` and `a_compactor_that_has_missed_its_record_…` are new. Two tests of the old advice, to rewrite or delete the file, demanded that the group got stuck, and have gone with that advice.
`a_removed_former_that_returns_with_the_mark_…` fails with the attempt that was undone.

In the model, `walks-released-*` let formers go beside an old disk, in 150,000 walks each. At first they left out S5, which failed there with no harm: a former that has been let go, and has not heard so, can still store the last fragment in its old epoch.
S5 then counts the compaction as complete, though no member or reader can learn that. S1, S2 and S6 hold, and `without-released-floor` shows that these walks find a hidden write.
S5 now counts a compaction there only once somebody can mark it, and holds.

The first version of the release also allowed for the loss of a further seat, and so never let a removed former go at 2+1.

## Cost

A successor's first compaction comes up to 2.2 s later. If k <= m, or m is 1, a compaction takes one more round of lookups.
