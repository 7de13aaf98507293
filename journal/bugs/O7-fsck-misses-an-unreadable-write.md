# O7. fsck said "Nothing is lost" while acknowledged bytes could not be read

Status: fixed

## How it showed

A writer died before it sent its marks, one server had missed the write, and two others were down. Reads failed, and fsck exited with 0.

## Cause

fsck passed over an undecided record unless all n members had answered, and checked the older record beneath it.

## Fix

A record that is undecided at two looks in a row, seconds apart, is reported as out of reach, for the bytes that no later record covers (`fsck/src/records.rs`). fsck first asks the members to decide it, as a
reader would, and gives one that can be filled in up to 30 s. So this covers any reason for which a record stays undecided. A write that is merely in flight is not seen twice.

## Test

`fsck_names_an_acknowledged_write_that_cannot_be_read` in `sim/src/scenarios/checking.rs`.

## Cost

A check that meets a problem takes 3 s longer, and one that meets a stuck write up to 30 s. It may bring about a new epoch, as a reader would.
