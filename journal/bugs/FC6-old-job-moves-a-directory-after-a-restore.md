# FC6. After a restore, a paused old job could rename the directory above its successor's file

Status: fixed

Found by independent testing of the operator's tools, by a model, at 7b02332.

## How it showed

As in [OR2](OR2-restore-forgets-takeovers.md), but the old job published by `mv out out.prev; mv tmp out`. The next restart would have read its stale state.

## Cause

Such a session was refused only changes to older regular files.

## Fix

It is refused changes to older inodes of every kind. That also covers a symbolic link such as `latest`. It can still make new names in older directories.

## Test

`as_root_a_restore_lets_no_old_job_move_its_successors_directory` plays [`fc6.py`](../../testing/scenes/tests/fc6.py).

## Cost

Such a session also cannot remove an older directory or set its attributes.
