# DI2. The next write counted as the repeat of a failed one

Status: fixed

Found by independent testing of the fixes of CN1 to CN14, by a model, at 59846af.

## How it showed

A program checked `fflush`, `fsync` and `fclose`, but not `fprintf`. Its quota was full for a while. All three succeeded, and the file lacked half its lines.

## Cause

stdio drops a buffer that it cannot write, and writes the next at the same offset. The mount took any bytes there for the repeat.

## Fix

The mount first kept a CRC-64 of each failed write, and failed the next `fsync` if other bytes took its place. That let an equal buffer through, so now that `fsync` fails whatever the bytes ([DI7](DI7-equal-buffer-passes-for-a-retry.md)).

## Test

`one_fsync_fails_whatever_has_taken_the_place_of_a_failed_write`.

## Cost

See DI7.
