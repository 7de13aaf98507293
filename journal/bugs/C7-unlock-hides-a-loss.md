# C7. An unlock succeeded although the writes under the lock were lost

Status: fixed

## How it showed

A node locked a buffered file, wrote, and was cut off for 15 s. Its unlock then returned 0, and the file had the old bytes.

## Cause

The lapse had emptied the holdings, so the unlock found nothing to release and returned before its check.

## Fix

Every unlock waits for the buffer and checks it. It also fails through a descriptor that has lost a lock.

## Test

`losses::an_unlock_fails_if_the_writes_under_the_lock_were_lost` in `crates/node/tests/service`.

## Cost

None.
