# RC3. An untouched mapping got `SIGBUS` after a rewrite and a `stat`

Status: fixed

Found by independent testing of the record against the promises, by a model, at 8ec5ccb. The report was lost, so the case was staged again from one line.

## How it showed

A process mapped a file. Another node emptied it and wrote it again, and in between somebody on the mapper's node called `stat`, or opened it and sought its end. The first touch afterwards gave `SIGBUS`, in 4 cases of 4.

## Cause

The reply lowered the kernel's size. A file's end is followed only from its first fault, and a fault beyond that size sends no request.

## Fix

When a reply shows that an open file with no pages has been cut, the mount makes its size far (`spare_untouched` in `fuse/src/kernel/pages/ends.rs`). The first touch is then a request.
To follow the end instead would make each write that extends the file wait for this mount, though it may have no mapping at all.

A seek makes the size near again until the mount has had the inode's lock. On a loaded machine the rewrite and the touch once came first, so the end is now followed for that moment. That race was not staged.

## What is left

The size cannot be far beside an `O_APPEND` descriptor or under `ulimit -f`, as in [KE9](KE9-sigbus-during-a-pause.md). A truncate on the mapper's own node leaves it near too. In those cases an untouched mapping needs a `stat` after the file has grown, as for any growth.

## Test

`as_root_an_untouched_mapping_outlasts_…` plays [`rc3.py`](../../testing/scenes/tests/rc3.py).

## Cost

Such a file's size stays far until its first fault or last close. Each seek to its end then takes one more request; not measured.
