# FE6. After a restore, an old session was refused `trash restore`

Status: fixed

Found by independent testing of the fix of [FC6](FC6-old-job-moves-a-directory-after-a-restore.md), which caused it, by a model.

## How it showed

A shell whose node had lapsed in the forgotten time made a file in an older directory, deleted it, and could not restore it.

## Cause

A restore from the trash counted as a change to that directory's inode.

## Fix

It is exempt, since it only makes a new name.

## Test

`as_root_an_old_session_can_restore_from_the_trash_after_a_restore` plays [`fe6.py`](../../testing/scenes/tests/fe6.py).

## Cost

None.
