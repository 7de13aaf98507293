# US4. Under `stripeline run`, the next write counted as the repeat of a failed one

Status: fixed

Found by independent testing of users' programs, by a model, at 8ec5ccb.

## How it showed

Of three large `write` calls, the second gave `EIO` in an outage. The third took its place, and `fsync` succeeded.

## Cause

A process that writes directly told its mount where it had failed, but not with which bytes.

## Fix

It also sends their checksum, which the mount compares as for [DI2](DI2-next-write-hid-a-failed-one.md).

## Test

`so_is_the_repeat_of_a_direct_write`.

## Cost

A failed direct write reads its buffer once more.
