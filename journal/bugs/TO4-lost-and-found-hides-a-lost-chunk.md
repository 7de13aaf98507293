# TO4. `fsck` gives a file a layout that hides its lost chunks

Status: fixed

Found by independent testing of the operator's tools, by a model, at e16078b.

## How it showed

A file with a stripe count was newer than the backup, and lost its chunks in one group to a forced removal. `fsck` linked it, and 8 to 12 of its 24 MiB read as zeros.

## Cause

A suspect group counted as having listed all its chunks. The inferred layout left it out, so the lost ranges became holes in a sound group.

## Fix

While any group is suspect for an orphan, `fsck` names it and does not link it, unless a sound first group vouches that it has the whole file. After `accept-losses` it is linked.

## Test

`a_forgotten_file_that_may_have_lost_a_write_is_named_and_gives_no_zeros_until_losses_are_accepted`, in `node/tests/service/checks.rs`.

## Cost

Such files have no name before `accept-losses`, even if they are whole.
