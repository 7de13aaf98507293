# RE3. A slow node cannot read bytes that a program keeps overwriting

Status: fixed

## Who found it

Independent testing of the data path, by a model, at e16078b.

## How it shows

Every server is up. One program overwrites the same 128 KiB in a loop. A reader whose requests take 10 to 60 ms gets `EIO` at its deadline of 40 s. 3 of 3 runs.

## Cause

By reading: the members answer at different moments, so each sends blocks of another version. The reader picks the highest complete one, and fetches its other fragments. By then a newer mark has freed them, and the read starts again (`client/src/data/read.rs`).

## Fix

Once a reader's fetch has come too late, the server remembers for 20 s where that chunk's new fragments lie, and has its engine leave freed bytes in place for up to 8 s (`store/src/chased.rs`).
The reader's next attempt then finds its fragments, though they are covered. Bytes that are gone after all fail their checksums.

That alone left reads at 14 to 26 s in the scene, because a reader gave up on slow members as soon as m had not listed the record. Now only refused fetches count, and five reads took 2.3 to 5.1 s, against 1.3 s with no writer.

## Cost

Such a server gives room back up to 8 s later, unless a write waits for it. It remembers up to 65,536 fragments.

## Test

[`re3.py`](../../testing/scenes/tests/re3.py), `a_far_reader_is_not_starved_…` in `node/tests/service/busy_writers.rs`, and `sim/src/scenarios/steady_writers.rs`.
The scene shows the bug at 0a51b52, and so does the promise check's run `steady`. The other two fail with the fix undone.
