# O4: at three copies, one death during growth stops its groups

Status: fixed

## How it showed

Four servers grew to eight, and one died just before seats moved. Half of the files were unreadable until it was removed.

## Cause

A successor that had taken over from a live former counted only as restarted. With one member caught up, and the dead one's successor waiting, there was no witness set.

## Fix

A former that was caught up and unfenced when it left says so, from memory alone. Its direct successor is then caught up, unless it has restarted since it got the seat.

## Test

`at_three_copies_a_death_just_before_seats_move_needs_no_operator` in `crates/sim/src/removals.rs`. The model has `one-death-*`, `without-passing-standing` and `without-passing-in-one-run`.

## Cost

None. A death beside a move *and* a restart of the former or the successor still waits for an operator.
