# W2. A compaction beneath a raised floor and a former wait for each other

Status: partly fixed. One cause is gone, but the wait remains. No data is lost, and reads and writes go on.

## How it showed

`an_old_disk_loses_no_write_while_a_server_that_is_only_out_of_reach_is_replaced` failed when its timing had shifted. After the first fix below, 57 further seeds of it passed at both codes, so the wait was staged at 1+2:

1. The compactor misses its own record, which the other two members store.
2. At its next pass it lays a higher floor.
3. Its seat moves before the record is decided.

The group then stays degraded, though every server is up. Restarts do not help, and nor did `server remove --force` on the former. Overwriting the bytes does.

## Cause

If k <= m, a compaction beneath a higher floor is never filled in, and is dropped only if no seat has a former, whose book might hold its mark ([L54](L54-old-disk-revives-a-compaction.md)). A former is let go only when its successor
has no undecided record. A former that has been removed counts too.

## Fix

A member begins no compaction while it would refuse the record. That cannot stop compaction for good: the chunk stays on the list and is looked at in every pass, and a compaction needs every member to take its record in any case.

## An attempt that was undone

For a while, a removed former did not keep such a compaction from being dropped. That lost data in the simulator at 2+2, with no disk lost:

1. Every member stores a compaction. The compactor marks it, and goes down before the others hear of that. A higher floor is laid, which the test does itself.
2. The compactor is replaced and removed. That needs no force, since a removal waits only for unmarked writes. The members drop the compaction.
3. The compactor is started again, which makes it a former like any other. Its successor restarts, reads its book, and passes the mark on.

The mark then covers the writes, and only one fragment of the compaction is left. The model did not show it, because no removed server returns there, and its removals wait for unmarked compactions too.
Passing over only formers that the group lists as forced would not end the wait either: a removal is listed so only if the group may need the server for a write.

## What is left

A compactor can still miss its record, through a lost connection or a full disk, and a failed write that is filled in raises the floor too. `status` names the former and the file's inode number. It advises rewriting or deleting the file, and not force, which does not help.

To end the wait unaided, each successor would have to tell the settler that it has read its formers' books for good, and found no mark. That changes the record protocol. L54's first version, which went by whether a successor was waiting,
failed in the model. A mistake there could lose data, while this wait loses none, so it was not tried again.

## Test

In `sim/src/scenarios/compactions.rs`: `a_successor_compacts_only_once_it_takes_records` and `overwriting_the_bytes_ends_the_wait_…`. `status_names_the_file_whose_compaction_holds_a_former_…` checks the advice. `known_bug_w2_…` shows what is left.
`a_removed_former_that_returns_with_the_mark_…` fails with the attempt that was undone.

## Cost

A successor's first compaction comes up to 2.2 s later.
