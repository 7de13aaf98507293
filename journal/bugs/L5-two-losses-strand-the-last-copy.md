# L5: at 1+2, two losses strand the last copy

Status: fixed

## How it showed

`format` said that healed data survives the loss of any two, but nothing that an operator could do made the third copy readable.

## Cause

See O6.

## Fix

See O6.

## Test

`the_last_copy_is_served_once_the_other_two_are_forced_out` in `testing/sim/src/scenarios/removals.rs`.

## Cost

See O6.
