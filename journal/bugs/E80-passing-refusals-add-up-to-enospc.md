# E80. Refusals at different times added up to ENOSPC

Status: fixed

## Cause

A write fails with `ENOSPC` once m members are full. A member stayed in that set after it had accepted a second offer, so two that were full one after the other failed a write that had room. It was found by reading.

## Fix

Only a member's last word counts (`client/src/data/write.rs`).

## Test

`members_that_are_full_at_different_times_fail_no_write` in `sim/src/scenarios/space.rs`.
