# OR7. After a restore, an open descriptor writes an immutable file

Status: fixed

Found by independent testing of the operator's tools, by a model, at e7a6d55.

## How it showed

A file was immutable at the backup, and was opened for writing later. After the restore that descriptor still changed it.

## Cause

Writers that resumed in a new era were checked only for set-id bits.

## Fix

They are fenced for the immutable flag too.

That happens when their mount first reaches the restored service, and its writes wait for that since [OR17](OR17-immutable-file-is-written-just-after-a-restore.md).

## Test

`as_root_a_restore_that_makes_a_file_immutable_fences_its_writers` plays [`or7.py`](../../testing/scenes/tests/or7.py).

## Cost

None.
