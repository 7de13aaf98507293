# RE4. Many writers of separate bytes starve a reader

Status: fixed

## Who found it

Independent testing of the data path, by a model, at e16078b.

## How it shows

Every server is up, and requests take 2 to 20 ms. 192 ranks each keep updating their own 64 bytes of a table, and another node reads the table. In three runs, the longest read took 17 s, took 35 s, and gave `EIO` at the deadline of 45 s.

## Cause

A lookup fails if any one record in its range is undecided (`protocol/src/resolve.rs`). The read then starts again, and meets the next writes that are under way.

## Fix

A read remembers which records its first read quorum named. Any other was not complete when the read began, so it is passed over while it is undecided, unless a cut or a compaction may have hidden it from that quorum (`Resolver`).
A cache stays right, because that quorum granted the watch before it had the record, and the write needs one of its members. [`attempts.cc`](../../testing/model/attempts.cc) models the rule, but for compactions and watches.

## Cost

None.

## Test

[`re4.py`](../../testing/scenes/tests/re4.py), `a_reader_is_not_starved_…` in `node/tests/service/busy_writers.rs`, and `sim/src/scenarios/steady_writers.rs`.
The scene fails with the fix undone. The other two did not: all their ranks wrote from one machine, whose writes arrive in bunches with gaps between.
They now write from 48, and the node's test also stops a server. Both then fail without the fix.
