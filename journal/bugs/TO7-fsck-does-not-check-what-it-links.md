# TO7. The `fsck` that links a file does not check it

Status: fixed

Found by independent testing of the operator's tools, by a model, at e16078b.

## How it showed

`fsck` linked a file that gave `EIO`, and said "Nothing is lost".

## Cause

An orphan's chunks were set aside unscreened, and linking came after the search for suspect files.

## Fix

The linked files' chunks are screened in the same run, and a suspect orphan is [named and not linked](TO4-lost-and-found-hides-a-lost-chunk.md).

`fsck` also exits with 1 now in the other cases where it had done only part of its job: a group could be listed but not read, a silent group may have orphans, or the usage counters were not checked.

## Test

That of TO4, whose first check must name the file.

## Cost

The linked files are read once. Not measured.
