# RE4. Many writers of separate bytes starve a reader

Status: open

## Who found it

Independent testing of the data path, by a model, at e16078b.

## How it shows

Every server is up, and requests take 2 to 20 ms. 192 ranks each keep updating their own 64 bytes of a table, and another node reads the table. In three runs, the longest read took 17 s, took 35 s, and gave `EIO` at the deadline of 45 s.

## Cause

A lookup fails if any one record in its range is undecided (`protocol/src/resolve.rs`). The read then starts again, and meets the next writes that are under way.

## Proposed fix

Remember which records the first read quorum named. A later one was not complete when the read began, so it can be passed over while it is undecided. Sizes have such a rule already (`protocol/src/size.rs`).

It was not reached, so nothing has been tried.

## Test

`known_bug_re4_…` plays [`re4.py`](../../testing/scenes/tests/re4.py). It uses longer delays, so that the result does not depend on the machine's speed.
