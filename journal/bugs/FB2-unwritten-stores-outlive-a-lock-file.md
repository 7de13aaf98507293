# FB2. Stores whose `msync` had failed under a lock file landed under its next holder

Status: fixed

Found by independent testing of the clients, by a model, at 7b02332.

## How it showed

As in [AP6](AP6-unwritten-stores-outlive-their-lock.md), but the lock was on a separate file, as Python's `filelock` has it.

## Cause

AP6's fix looked only at the locks of the mapped file. An exclusive lock may guard other files too.

## Fix

A failed write-back also notes the exclusive locks that the file's storers have on any file of the mount. Once one of those is given up, its pages are not written.

## Test

[`fb2.py`](../../testing/scenes/tests/fb2.py), played by `as_root_unwritten_stores_do_not_outlive_the_lock_of_a_lock_file`.

## Cost

After a failed `msync`, an unrelated unlock by the same user on that mount also makes the program reopen its file.
