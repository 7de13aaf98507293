# RE3. A slow node cannot read bytes that a program keeps overwriting

Status: open

## Who found it

Independent testing of the data path, by a model, at e16078b.

## How it shows

Every server is up. One program overwrites the same 128 KiB in a loop. A reader whose requests take 10 to 60 ms gets `EIO` at its deadline of 40 s. 3 of 3 runs.

## Cause

By reading: the members answer at different moments, so each sends blocks of another version. The reader picks the highest complete one, and fetches its other fragments. By then a newer mark has freed them, and the read starts again (`client/src/data/read.rs`).

## Proposed fix

Keep a covered fragment for a second or two. Or let a read that has lost a few times take a watch, which holds writers back.

It was not reached, so nothing has been tried.

## Test

`known_bug_re3_…` plays [`re3.py`](../../testing/scenes/tests/re3.py).
