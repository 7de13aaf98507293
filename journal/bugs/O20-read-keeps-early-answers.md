# O20: at 1+2, a read that meets two restarted members waits until its deadline

Status: fixed

## How it showed

With one member dead, a read began just before the other two caught up. It failed at its deadline, though they had caught up within milliseconds.

## Cause

A read starts over if enough members have answered but too few had caught up. "Enough" was m + 1, and at 1+2 a read quorum is two.

## Fix

It starts over once a read quorum has answered.

## Test

`force_ends_the_wait_for_a_server_that_no_spare_can_replace` in `testing/sim/src/scenarios/removals.rs`.

## Cost

None.
