# DI2. The next write counted as the repeat of a failed one

Status: fixed

Found by independent testing of the fixes of CN1 to CN14, by a model, at 59846af.

## How it showed

A program checked `fflush`, `fsync` and `fclose`, but not `fprintf`. Its quota was full for a while. All three succeeded, and the file lacked half its lines.

## Cause

stdio drops a buffer that it cannot write, and writes the next at the same offset. The mount took any bytes there for the repeat.

## Fix

The mount keeps the first KiB of a failed write or append. If the same open file puts other bytes there, the next `fsync` fails. A next buffer with the same first KiB still passes for a repeat.

## Test

`fsync_fails_if_other_bytes_have_taken_the_place_of_a_failed_write`.

## Cost

A program that knowingly skips a failed write has one `fsync` fail. Each write's first KiB is copied; not measured.
