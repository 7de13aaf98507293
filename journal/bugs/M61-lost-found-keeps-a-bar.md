# M61. A file in `lost+found` kept a forgotten bar

Status: fixed

## How it showed

By reasoning, and then staged. A file that was newer than the restored copy had a truncate under way, and was linked while one of its servers was down. `status` then said for good that its writes waited.

## Cause

A forgotten bar is ended in the groups of the file's layout. But `fsck` infers that layout from the chunks, which need not show every group that the file had. The bar stood on in the others,
and a cut that only they had would not have been found.

## Fix

The tables note which files were linked that way. Such a file's bars from earlier eras are looked for and ended in every group, as they are before it is linked.

## Test

`a_file_that_is_linked_into_lost_and_found_keeps_no_forgotten_bar`, in the tests of `node`.

## Cost

One new table. Writes to such a file wait until every server is up, replaced or removed.
