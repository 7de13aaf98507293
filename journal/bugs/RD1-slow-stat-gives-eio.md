# RD1. On a slow network, `fstat` gave `EIO` after another node's `chmod`

Status: fixed

Found by independent testing of the core, by a model, at 0a51b52.

## How it showed

With 700 ms each way, `fstat` of an open file waited out the deadline.

## Cause

The mount has the kernel take a new mode by a `stat` of its own, and gave each try 5 s. That `stat` takes about four round trips.

## Fix

After one try has run out of time, the next ones get 20 s. The first stays short, since a user can block their own tries while others wait.

## Test

[`rd1.py`](../../testing/scenes/tests/rd1.py), played by `as_root_fstat_shows_a_new_mode_over_a_slow_network`.

## Cost

Such a user can hold up others for 20 s at a time, instead of 5 s.
