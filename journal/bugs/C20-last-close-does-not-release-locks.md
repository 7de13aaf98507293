# C20. The last close of a file did not tell the service of its locks

Status: fixed

## How it showed

While testing C12. A lock that was released by closing the file stayed taken for up to a second.

## Cause

The fix for S1 skipped the declaration of a claim on a file that was no longer open. The lock went only when the leader noticed that the hold had gone.

## Fix

The empty claim is declared as before.

## Test

`locks::the_last_close_passes_a_lock_on_without_waiting_for_a_tick` in `crates/node/tests/service`.

## Cost

None.
