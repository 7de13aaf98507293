# RE7. At 2+2, fully stored data cannot be read with two servers down

Status: open

## Who found it

Independent testing of the data path, by a model, at e16078b.

## How it shows

Four servers get 2+2 by default. Two are killed, and a read of an open file gives `EIO` at the deadline. 3 of 3 runs. The manual said that fully stored data can be read with m servers down.

## Cause

A read must hear m + 1 members (`protocol/src/quorum.rs`), and only k are left. Every code with k ≤ m is the same.

## What was tried

Two members that have caught up do include one of a write's three holders. But they cannot tell that the other two are dead. Those may have been cut off, have let two replacements in, and be taking writes.

| Rule | Result |
|---|---|
| Two members serve a read, and two still lift a replacement's fence | The model gives old bytes: `without-wide-reads` fails S1. |
| Two serve a read, and a fence needs three (`HEARD = M + (K > M)` in `model.cc`) | No wrong answer in `one-write-2+2`, `two-blanks-2+2` or `forced-2+2`. But `one-death-2+2` fails S9 in five steps: one death beside a change of hands stops the group. Two dead servers could no longer be replaced without an operator either. |
| Two serve a read once the metadata service has confirmed their epoch | Only reasoned about. On four servers, two that are down are often half of the voters. Watches rest on the fence, so neither mappings nor read-ahead could use it. |

The second trades a wait after two faults for one that needs an operator, so it was not built. The manual now says which codes are affected.

## Test

`known_bug_re7_…` plays [`re7.py`](../../testing/scenes/tests/re7.py).
