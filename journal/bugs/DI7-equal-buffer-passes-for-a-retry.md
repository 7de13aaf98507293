# DI7. A dropped buffer passed `fsync` if the next was the same

Status: fixed

## Who found it

Reading, while [DI2](DI2-next-write-hid-a-failed-one.md) was fixed.

## How it showed

A `write` of 9,000 bytes met a full quota. The next had the same bytes, and `fsync` succeeded. If the program is stdio, and the bytes are a run of zeros or fill values, its file is a buffer short and everything after that is shifted.

## Cause

The mount compared checksums to tell a retry from the next buffer. Where the two are equal, it sees the same calls.

## Fix

It no longer tries. After a failed write at the position, or a failed append, at least one `fsync` of that open file fails, as it does on a local disk after a failed write-back. Only a truncate that removes whatever took that place spares it.
A `pwrite` names its place, so one that is repeated still fails nothing.

DI2 had chosen the other side, to spare retries. But a needless error loses nothing, and equal buffers are usual in a model's land mask. The checksum of every write has gone too.

## Test

The two `one_fsync_fails_whatever_…`, and `a_pwrite_that_is_repeated_fails_no_fsync`.

## Cost

A program that repeats a failed `write` has one `fsync` fail. So does one that repeats a `pwrite` which the mount could not see, or had answered early.
Once an `fsync` has reported a failed `write`, any bytes in its place satisfy the next.
