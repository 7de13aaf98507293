# MP7. Another record's `msync` carried stores that had outlived their lock

Status: fixed

Found by independent testing of the fixes to mappings, by a model, at 55c2ae1.

## How it showed

An `msync` failed under a record lock, which was then given up. Another program on that node updated its own record in the same page. The old stores landed too, under the next holder's lock.

## Cause

[AP6's fix](AP6-unwritten-stores-outlive-their-lock.md) let them go with the page's next write-back.

## Fix

Such a page is not written at all. Its stores stay in the mapping, and `msync` fails, until the node's last `O_RDWR` descriptor is closed.

## Test

[`mp7.py`](../../testing/scenes/tests/mp7.py), played by `as_root_a_neighbouring_store_carries_none_that_has_outlived_its_lock`.

## Cost

A program that unlocks after a failed `msync` must open the file again.
