# RQ6. A contended rename onto a directory gave `ESTALE` for `ENOTEMPTY`

Status: fixed

## How it showed

Independent testing of the fixes for requeued jobs, by a model, at b0f8b60. Six threads on three nodes locked by renaming a directory to one name. In one run 3 of 118 calls gave `ESTALE`.

## Cause

The service refused the call whenever the target was no longer the one that the kernel had looked up. The kernel retries only once.

## Fix

If the present target has entries, the call gives `ENOTEMPTY`.

## Test

`a_directory_is_not_removed_in_place_…` in `crates/node/tests/service/takeovers.rs`.

## Cost

One more lookup in that race. Not measured.
