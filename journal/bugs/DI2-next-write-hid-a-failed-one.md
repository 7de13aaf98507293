# DI2. The next write counted as the repeat of a failed one

Status: fixed

Found by independent testing of the fixes of CN1 to CN14, by a model, at 59846af.

## How it showed

A program checked `fflush`, `fsync` and `fclose`, but not `fprintf`. Its quota was full for a while. All three succeeded, and the file lacked half its lines.

## Cause

stdio drops a buffer that it cannot write, and writes the next at the same offset. The mount took any bytes there for the repeat.

## Fix

The mount keeps a CRC-64 of each failed write or append. If the same open file puts other bytes there, the next `fsync` fails.

The first fix compared only the first KiB of the earliest failure, so a next buffer that also began with zeros passed. It compared nothing for a write under `stripeline run`, or one that was answered early.

A next buffer that equals the dropped one in every byte still passes. The mount then sees `write(X)` fail, `write(X)` succeed and `fsync`, which is exactly what a program that retries sends.
To fail that `fsync` would fail every retry, although the file holds all that any call was told it had written.

## Test

`fsync_fails_if_other_bytes_have_taken_the_place_of_a_failed_write`, and the two tests after it.

## Cost

A program that knowingly skips a failed write has one `fsync` fail. Every write through the kernel is checksummed once more, because its bytes are gone when it fails. Not measured.
