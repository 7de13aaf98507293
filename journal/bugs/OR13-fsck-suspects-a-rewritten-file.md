# OR13. After a restore, `fsck` can call a sound file suspect

Status: fixed

Found by independent testing of the operator's tools, by a model, at e7a6d55.

## How it showed

A suspect file was rewritten after the backup. After the restore `fsck` named it, though it read right.

## Cause

`fsck` takes the file's generation from tables that have forgotten the truncate.

## Fix

`fsck` asks the servers for each file's last truncate anyway, in order to spread it. Its later checks now go by that generation, if it is the greater.

## Test

`as_root_fsck_passes_a_rewritten_file_after_a_restore` plays [`or13.py`](../../testing/scenes/tests/or13.py).

## Cost

None.
