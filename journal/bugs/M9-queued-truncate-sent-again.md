# M9. A truncate that was queued in the backup was sent again, and regrew the file

Status: fixed

## How it showed

After a restore, a file of 1 MiB that nobody had touched had 2 MiB.

## Cause

A queued cut kept its generation while later truncates changed its size, so a backup could hold another cut under the same number.

## Fix

Cuts are no longer queued or merged, and none changes once it is committed. A new era also drops every step that is under way, and goes by
what the servers have. See [M3](M3-forgotten-truncate-is-acknowledged.md).

## Test

`truncates_that_were_under_way_in_the_copy_are_not_made_again`, in `node/tests/service/restored_truncates.rs`, and `truncates-without-era-drop` in the model.

## Cost

[L1](L1-killed-truncate-lands-late.md)'s.
