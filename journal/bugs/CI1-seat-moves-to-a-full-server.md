# CI1. A seat moved to a server that had no room for it

Status: fixed

Found by the project's tests, at 0a51b52.

## How it showed

After a cancelled drain on full disks, a seat went from a server with plenty of room to one with a few blocks free. That server could never fill it, so the cluster stayed degraded.

## Cause

Only a drain's moves checked the taker's room. A move that evens out the load needed just one free block.

## Fix

Such a move is left out of the plan while its taker has no room for the seat.

Two other ways failed. Holding the move back but keeping it in the plan left health at `degraded` for good. Taking such servers out of placement altogether let a drain begin that could not end.

## Test

`a_drain_that_has_run_out_of_room_can_be_cancelled`, on its third seed.

## Cost

Servers that are over 95% full take no seats to even out the load.
