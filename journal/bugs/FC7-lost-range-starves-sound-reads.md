# FC7. Readers of a lost range made reads of sound files give `EIO`

Status: fixed

Found by independent testing of the operator's tools, by a model, at 7b02332.

## How it showed

Three members of a 2+2 group were forced out, and 16 ranks read 8 MiB each of a file that was lost with them. The same user's read of a sound file on that mount waited out its deadline, and gave `EIO`.

## Cause

A read of a lost range tries again until its deadline, and held its part of the user's 64 MiB meanwhile. Sound reads queued behind it.

## Fix

The client lists the ranges whose reads have failed six times, or whose group has no member left. A mount's read that touches one gives its loan back, and starts over under a second budget.

We did not make such reads fail at once, because a forced server that returns can still supply its fragments. A timer alone would have restarted the reads of a cluster that is merely busy.

## Test

[`fc7.py`](../../testing/scenes/tests/fc7.py), played by `as_root_readers_of_a_lost_range_hold_up_no_read_of_a_sound_file`.

## Cost

While reads keep failing, a user may hold another 64 MiB. Page faults cannot start over, and keep their loans. So do reads that wait for servers which are only silent.
