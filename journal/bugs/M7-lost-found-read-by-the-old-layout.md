# M7. A mount that had a lost+found file open read it by the old layout

Status: fixed

## How it showed

A file that was newer than the backup stayed open. `fsck` linked it under another layout, and a second mount appended to it. The first read zeros, or a short file, even through a fresh open.

## Cause

Only writes asked whether the layout had survived a restore.

## Fix

Reads, read-ahead and sizes ask too, after their answers have come, whenever the client knows of a later era than the layout was checked in (`LayoutCheck::admit_answer`). They fail with `ESTALE` if the
layout differs. While the file is not linked they are allowed, and ask each time. A `stat` by the new name no longer uses the open file's layout.

A preloaded process cannot ask, so at first its read that was under way in a restore gave `EACCES`, even for a file that the restore had kept. It now repeats that read through the mount.

## Test

`a_read_through_an_old_descriptor_is_refused_or_shows_what_was_written_in_lost_and_found`, and `a_read_that_is_under_way_outlasts_a_restore_of_the_metadata`, on real processes.

## Cost

One `Describe` for each open file and era, and one for each read of a forgotten file until it is linked. A fresh open on that node shares the old descriptors' `ESTALE` until they are closed.
