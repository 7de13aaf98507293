# UG1. `fallocate` gave `EDQUOT` just after another file was written

Status: fixed

Found by independent testing of upgrades and plain use, by a model, at 0a51b52. The fix of [AD6](AD6-fallocate-evades-a-quota.md) had caused it.

## How it showed

Under a limit of 10 MiB, a job allocated, wrote and closed 4 MiB. Allocating 4 MiB more at once gave `EDQUOT`, 16 times of 16.

## Cause

The close had charged the file. But its promise ends only once the servers count the bytes as stored, and their marks trail an `fsync`. So it counted twice.

## Fix

Only the part of a promise that exceeds its file's charge counts against a quota.

## Test

`as_root_a_file_that_was_just_written_counts_once_against_the_next_fallocate` plays [`ug1.py`](../../testing/scenes/tests/ug1.py).

## Cost

Bytes that a file has outside the promised range hide as much of its promise. An account can so be promised up to twice its limit. Its writes still stop at the limit.
