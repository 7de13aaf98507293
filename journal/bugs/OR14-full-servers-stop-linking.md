# OR14. After a restore, `fsck` cannot link files while the servers are full

Status: fixed

Found by independent testing of the operator's tools, by a model, at e7a6d55.

## How it showed

Newer files had filled the servers. `fsck` failed for want of room, and no file had a name to be deleted by.

## Cause

By reading: linking stores facts that cannot use the room that is kept for deletes.

## Fix

`fsck` told the first group that the file could be in every group, which took a new row. It now gives only the width that the chunks need, which that group has as a rule.
If it lacks that and is full, only this file waits. The others are linked, and can be deleted to make room.

## Test

`as_root_fsck_links_files_on_full_servers` plays [`or14.py`](../../testing/scenes/tests/or14.py).

## Cost

None.
