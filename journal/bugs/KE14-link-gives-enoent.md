# KE14. `link` gave `ENOENT` for a file that had a name

Status: fixed

Found by the random test of mappings, in CI, at d9423f6.

## How it showed

Two processes on one mount linked and unlinked names of a mapped file. One `link` failed.

## Cause

By reading: the kernel lowers its link count after an `unlink`, even if another reply has already given it the lower count. At zero it refuses `link` with no request. A guarded file's later replies are often dropped, so the count stayed there.

## Fix

For a guarded file that has had several names, replies that no program sees carry a higher count, and the kernel drops the others.

## Test

The random test showed it once. Three attempts to stage the race on the old build, with 568 links in all, did not, so the cause is not confirmed.
`a_file_that_is_open_for_stores_can_be_linked_…` runs that race, and checks that `stat` never shows the higher count.

## Cost

For such a file, `AT_STATX_DONT_SYNC` shows too many links, and `IN_DELETE_SELF` may not come ([PG8](PG8-kernel-keeps-too-many-links.md)).
