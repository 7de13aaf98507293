# OR14. After a restore, `fsck` cannot link files while the servers are full

Status: open

Found by independent testing of the operator's tools, by a model, at e7a6d55.

## How it showed

Newer files had filled the servers. `fsck` failed for want of room, and no file had a name to be deleted by.

## Cause

By reading: linking stores facts that cannot use the room that is kept for deletes.

## Proposed fix

They could use that room. Nothing has been tried yet.

## Test

`known_bug_or14_as_root_fsck_links_files_on_full_servers` plays [`or14.py`](../../testing/scenes/tests/or14.py).
