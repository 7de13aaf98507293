# RE7. At 2+2, fully stored data cannot be read with two servers down

Status: open

## Who found it

Independent testing of the data path, by a model, at e16078b.

## How it shows

Four servers get 2+2 by default. Two are killed, and a read of an open file gives `EIO` at the deadline. 3 of 3 runs. The manual says that fully stored data can be read with m servers down.

## Cause

A read must hear m + 1 members (`protocol/src/quorum.rs`), and only k are left. Every code with k ≤ m is the same.

## Proposed fix

The finder proposed only to correct the manual. A fix would let m members that have caught up serve a read, since any m include one of a write's k + 1 holders. That rule must go through the model first.

It was not reached, so nothing has been tried.

## Test

`known_bug_re7_…` plays [`re7.py`](../../testing/scenes/tests/re7.py).
