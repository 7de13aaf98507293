# TO8. `fsck` overlooks lost chunks in a file that was truncated since

Status: fixed

Found by independent testing of the operator's tools, by a model, at e16078b.

## How it showed

A forced removal lost a whole chunk, and a program then set the file's length. `fsck` exited with 0, and the file gave `EIO`.

## Cause

`fsck` asked only whether the size was suspect, or a byte that some member stored. A reader also fails on a suspect hole.

## Fix

Suspect holes count too. For a file that was truncated since the loss, `fsck` looks up its chunks in suspect groups by the layout, as a reader would, until one is suspect or a later cut covers the rest.

## Test

`a_file_that_has_lost_a_whole_chunk_is_named_until_a_truncate_cuts_that_off`, in `node/tests/service/checks.rs`.

## Cost

More lookups, only while a group is suspect. Not measured.
