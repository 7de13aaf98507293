# OR8. A used-up quota keeps `fsck` from linking any file

Status: fixed

Found by independent testing of the operator's tools, by a model, at e7a6d55.

## How it showed

With a used-up limit on the root's files, `fsck` linked nothing after a restore.

## Cause

`lost+found` was made like any directory.

## Fix

Where quotas or the trash are in use, it is made without those checks. Elsewhere an immutable root still refuses it, until `chattr -i`.

## Test

`as_root_a_used_up_quota_does_not_stop_lost_and_found` plays [`or8.py`](../../testing/scenes/tests/or8.py).

## Cost

None.
