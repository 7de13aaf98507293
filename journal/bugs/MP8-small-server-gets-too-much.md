# MP8. A small new server can be given more than it can hold

Status: fixed

Found by independent testing of rebalancing, by a model, at 55c2ae1.

## How it showed

Six servers joined four that were nearly full. Two of them had a quarter of the disk. One filled up with 2 MiB of its seat still to heal, and the cluster stayed degraded. New files could be written, and the seat's former member kept its fragments.

## Cause

The service knows only each server's total, and takes a seat's size for the mean of that. Once a cluster has grown, its new groups are empty, so the old ones are far above the mean. A seat whose taker has run out of room is never given back.

## What was tried

Adding up the moves that start together, as a drain does. Two runs of four still failed, against two of three before. A failed run showed that the server had been sent just one seat, so it was taken out.

## Fix

A taker knows a seat's true size once it has caught up. If it then has no room for all that it lacks, the seat of which it lacks most goes back to its former member, as in a cancelled drain (`returns::overflows`). The former's fragments have never left its disk.
A seat goes back only to a server with more room, so it cannot pass to and fro. The plan would make the same move again, so for an hour the taker gets only seats whose members must leave altogether.

The first build of this left the cluster degraded all the same, in two plays of two. With one move of a group left out, the next would have put two members in one rack, and was proposed and refused for ever. Such moves are now left out too.

To report each shard's size would avoid the move in the first place. But no shard counts its bytes, so every stored one would have had to be measured, and a seat can still grow while it moves.

## Test

`a_new_server_gives_back_the_seats_that_it_cannot_hold_and_is_not_sent_them_again`, and `as_root_a_small_new_server_keeps_no_more_than_it_can_hold`, which plays [`mp8.py`](../../testing/scenes/tests/mp8.py).
That scene showed the bug in about every second play, because two small servers often got only empty groups. With six, and less room on each, it showed it in four plays of four.

## Cost

The taker may be left with fewer seats than it could hold. It tries again each hour, and under each new leader, and the cluster is degraded for some seconds then.
The seat stays where it is if its former is down, is being drained, or is one of several. For a former that is full, see [GB1](GB1-seat-stays-between-two-full-servers.md).
