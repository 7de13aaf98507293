# PG4. In a container, `link` and `unlink` gave `ESTALE` beside another node's links

Status: fixed

Found by independent testing of the fixes for mappings, by a model, at a76ee30.

## How it showed

Two nodes each linked a name to one file and removed it, while others opened the file. About one round in 50 failed.

## Cause

The fix of HI2 took any new `ctime` under a second name for a rename, and then waited for a directory lock that the caller itself held.

## Fix

The mount first asks whether the earlier name is still a hard link to the file. An `unlink` also counts as proof that no rename is under way in its directory.

## Test

`as_root_unseen_callers_on_two_mounts_link_and_unlink_one_file_…`.

## Cost

One more lookup for such a caller, when it meets a changed file under a second name.
