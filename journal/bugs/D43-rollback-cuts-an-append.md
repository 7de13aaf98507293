# D43. The kernel's rollback cut off another node's append

Status: fixed

## How it showed

It was found while fixing [D42](D42-killed-write-outlives-a-truncate.md), and staged on simulated machines. A mount that could not see its callers had a spare announcement, and an asynchronous write failed there
while another node was appending. The append succeeded, and its bytes were not in the file.

## Cause

A truncate that may be the kernel's rollback ([D1](D1-failed-async-write-truncates.md)) was carried out if the file had that very size, to end writes that had failed. But an append stays in the generation whose size
it measured, so even a cut at the file's end counts as coming after it. That is right if a program has asked for the truncate, and here none had.

## Fix

Such a truncate makes no cut. It sets the mtime and clears the set-id bits. Writes that have failed are ended as D42 describes.

## Test

`the_call_cuts_off_no_append_…` in `node/tests/service/same_size.rs`. `as_root_an_unseen_truncate_to_the_same_size_clears_…` in `cli/tests/cluster/mounted/permissions.rs` has the bits and the times.

## Cost

The service lets anyone who has a file open for writing set its mtime alone to the present, as a write would. `futimens` does not gain by that, for the mount sends it as a change by name.
