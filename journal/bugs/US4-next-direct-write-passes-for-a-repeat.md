# US4. Under `stripeline run`, the next write counted as the repeat of a failed one

Status: fixed

Found by independent testing of users' programs, by a model, at 8ec5ccb.

## How it showed

Of three large `write` calls, the second gave `EIO` in an outage. The third took its place, and `fsync` succeeded.

## Cause

A process that writes directly told its mount where it had failed, but not with which bytes.

## Fix

It first sent their checksum too. Since [DI7](DI7-equal-buffer-passes-for-a-retry.md) it says only that the write was at the position, and one `fsync` fails whatever follows.

## Test

`one_fsync_fails_whatever_has_taken_the_place_of_a_direct_write`.

## Cost

See DI7.
