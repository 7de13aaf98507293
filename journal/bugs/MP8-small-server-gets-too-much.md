# MP8. A small new server can be given more than it can hold

Status: open

Found by independent testing of rebalancing, by a model, at 55c2ae1.

## How it showed

Six servers joined four that were nearly full. Two of them had a quarter of the disk. One filled up with 2 MiB of its seat still to heal, and the cluster stayed degraded. New files could be written, and the seat's former member kept its fragments.

## Cause

The service knows only each server's total, and takes a seat's size for the mean of that. Once a cluster has grown, its new groups are empty, so the old ones are far above the mean. A seat whose taker has run out of room is never given back.

## What was tried

Adding up the moves that start together, as a drain does. Two runs of four still failed, against two of three before. A failed run showed that the server had been sent just one seat, so it was taken out.

What is left to try is to give such a seat back to its former member, as a cancelled drain does.

## Test

[`mp8.py`](../../testing/scenes/tests/mp8.py), played by `known_bug_mp8_as_root_a_small_new_server_gets_no_more_than_it_can_hold`. About every second play shows it.
