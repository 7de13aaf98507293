# TO12. A second restore reads a `lost+found` file by its first layout

Status: fixed

Found by independent testing of the operator's tools, by a model, at e16078b.

## How it showed

A file got an inferred layout, and grew. A better backup was then restored, which had its first layout, and 20 to 28 of its 40 MiB read as zeros.

## Cause

The inferred layout was kept only in the history that the second restore dropped.

## Fix

The storage servers keep a [note](../restored-tables.md) of each inferred layout, and a restored service adopts it as they register. Files that an earlier release linked have no note.

## Test

`a_file_that_grew_in_lost_and_found_is_whole_after_a_restore_that_knows_its_first_layout`, in `node/tests/service/forgotten.rs`.

## Cost

Linking a file waits for one more sync, on half of the servers, and leaves a row on each. Not measured.
