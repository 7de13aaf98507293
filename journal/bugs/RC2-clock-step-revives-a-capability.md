# RC2. A step of the clock revived a revoked capability

Status: fixed

Found by independent testing of the core, by a model, at 8ec5ccb.

## How it showed

The servers' clocks stepped an hour ahead for 6 s. A killed job's write that had been held up then landed 20 s after the file's last close. 2 of 2 runs.

## Cause

A server forgot a revocation by its wall clock, and judged expiry by the same clock once that had come back.

## Fix

A server also keeps each revocation for 40 minutes by its monotonic clock.

The metadata service still sweeps its rows by the wall clock, two at each revocation. By reading, that matters only to a server that also restarts within the capability's ten minutes.

## Test

`a_step_of_the_wall_clock_does_not_end_a_revocation` in `store/src/revoked.rs`.

## Cost

A row for each mount stays in memory 20 minutes longer.
