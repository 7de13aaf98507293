# O4: at three copies, one death during growth stops its groups

Status: partly fixed. A death beside a move and a restart still waits for an operator, but only for files that were written at 1+2, which no new cluster gets.

## How it showed

Four servers grew to eight, and one died just before seats moved. Half of the files were unreadable until it was removed.

## Cause

A successor that had taken over from a live former counted only as restarted. With one member caught up, and the dead one's successor waiting, there was no witness set.

## Fix

A former that was caught up and unfenced when it left says so, from memory alone. Its direct successor is then caught up, unless it has restarted since it got the seat.

## What is left

If the former or the successor restarts before the successor has caught up, and another member is dead, there is again no witness set. Saved bytes cannot be read until an operator acts, which breaks P11.

One fix was tried in the model: a former that is intact ([A12](A12-three-copies-wait-after-one-loss.md)) passes that on, and a successor keeps its claim across a restart if its disk is not old.
With both rules, S9 held beside restarts in all 523,431 states of `one-death-1+2`, and 100,000 walks with an old disk found no wrong answer. With either rule alone, a move and one restart still left the group stuck.

It was not built, because the model is simply told whether a disk is old, and a successor often cannot show that. A spare has no keepers until it has a seat, and gets them only once the service has stored its floor.
That is the very moment in which this bug strikes. So every server would need keepers in advance, a proof would have to cover seats that have never caught up, and a successor would have to read its former's book again
once the former is proved. A mistake in any of those would turn this wait into a wrong answer.

## Test

`at_three_copies_a_death_just_before_seats_move_needs_no_operator` in `testing/sim/src/scenarios/removals.rs`. The model has `one-death-*`, `without-passing-standing` and `without-passing-in-one-run`.
`known_bug_o4_…` in the same file shows what is left, with a restart of the successor.

## Cost

None.
