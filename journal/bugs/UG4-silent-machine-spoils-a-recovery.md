# UG4. With one machine off, the old voters won the race against `recover --from`

Status: fixed

Found by independent testing of the fixes for restores, by a model, at 0a51b52.

## How it showed

The recovered node was started first, as the runbook says, and the voters seconds later. In 4 of 7 runs they elected a leader, and the node gave its recovery up.

## Cause

Since [RS1](RS1-unused-recovery-meets-no-leader.md)'s fix the node polls the others. A machine that answers no packet held each poll up for 3 s, so the node could miss the time between the voters' start and their election.

## Fix

A poll begins every 200 ms, whether the last has ended or not.

## Test

`as_root_a_recovery_from_a_backup_wins_beside_a_machine_that_is_off` plays [`ug4.py`](../../testing/scenes/tests/ug4.py).

## Cost

The old voters can serve for those 3 s, and what they change is undone with the rest.
