# X10. Reads wait 20 s for a settler that is frozen, or whose disk hangs

Status: fixed

## How it showed

`stripeline-sim --from 510903725 --seeds 1 --code 8+3` at `156cb2c7`. One disk hung, and a writer was killed after its offer had reached k members. Reads of those bytes took 21 s. No answer was wrong.

## Cause

The server with the hung disk was the first to ask for a new epoch. It named only *other* members as silent, though it had not answered its own poll, and so it was made the settler.
The others then gave it 20 s, because settling many records can take that long. Its connections showed signs of life all the while.

## Fix

A member that misses its own poll names itself. And whoever waits for the settler also polls it. If that takes 2 s, and the settler then misses a poll that k + 1 others answer, it is replaced at once.
The second poll keeps a cluster that is slow throughout from changing settlers for ever. Any member could already ask for a new epoch at any time, so no safety rests on this.

The first rule alone would pass the seed. But the service also picks settlers with no such advice, as when it fences a lock's holder.

The scene then still failed: the next settler asked the silent member for a fragment, and waited 2 s before it asked another. It now asks those that missed its poll last.

## Test

`a_settler_that_is_frozen_or_whose_disk_hangs_is_soon_replaced`, in `sim/src/scenarios/offers.rs`.

## Cost

While a settlement lasts over 0.3 s, each member that waits for it sends the settler a poll of one record about three times a second.
