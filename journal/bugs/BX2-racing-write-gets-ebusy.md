# BX2. A write at the end gives `EBUSY` if it races with another node's

Status: open

Found by independent testing of container mounts, by a model, at 9cbee78.

## How it shows

On each of two blind mounts, one process loops `> f` and one `>> f`. 47 of 215 rounds of `>` gave `EBUSY`. With no appender, none of 133 rounds of a truncate and a write did.

## Cause

The appender keeps the kernel's size near. A plain write at that size is [the same request](D4-append-flags.md#proof-for-what-is-left) as one with `RWF_APPEND`. Another node's bytes have come there since the kernel chose the offset.

## Why no answer is right for both

Let the other write W be an append, placed at the same size S. That puts W first in every order. A plain write must then replace W's bytes, and an `RWF_APPEND` must leave them. Waiting tells the mount nothing more.
So it can refuse, or lose one of the two. The two tests below send the same requests, and demand the two outcomes.

| worked out, not built | why not |
|---|---|
| Write at S if the size did not lag | It loses W whenever the call has `RWF_APPEND`. |
| The same, only for the first write after `O_TRUNC` | The same loss, more rarely. |
| Hold the append turn from a truncate to the first write | An appender can open in between, so every blind truncate would need the turn, and 512 ranks' `ftruncate` would queue. Plain writers take no turn. |
| Keep the size far beside an appender | Every `ftell` on a log would give 6 EiB. |
| Give descriptors with `O_APPEND` an inode of their own in the kernel | It would close this, [EX7](EX7-unseen-copy-ends-early.md) and most of [KE9](KE9-sigbus-during-a-pause.md). But a lookup does not say how the file will be opened, and all of the mount takes one node for one file. |

## Test

`known_bug_bx2_…` and `as_root_unseen_appends_that_race_are_kept_or_refused` in `cli/tests/cluster/mounted/blind.rs`.
