# O4: at three copies, one death during growth stops its groups

Status: partly fixed. A death beside a move and a restart still waits for an operator.

## How it showed

Four servers grew to eight, and one died just before seats moved. Half of the files were unreadable until it was removed.

## Cause

A successor that had taken over from a live former counted only as restarted. With one member caught up, and the dead one's successor waiting, there was no witness set.

## Fix

A former that was caught up and unfenced when it left says so, from memory alone. Its direct successor is then caught up, unless it has restarted since it got the seat.

## What is left

If the former or the successor restarts before the successor has caught up, and another member is dead, there is again no witness set. Saved bytes cannot be read until an operator acts, which breaks P11.

A fix is left to try, in the model first: a former that its keepers vouch for as intact ([A12](A12-three-copies-wait-after-one-loss.md)) could pass that on to its successor. A successor that restarts would need vouching for too.

## Test

`at_three_copies_a_death_just_before_seats_move_needs_no_operator` in `crates/sim/src/removals.rs`. The model has `one-death-*`, `without-passing-standing` and `without-passing-in-one-run`.
`known_bug_o4_…` in the same file shows what is left, with a restart of the successor.

## Cost

None.
