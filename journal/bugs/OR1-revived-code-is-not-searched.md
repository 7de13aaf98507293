# OR1. After two restores, files of a removed code get no name

Status: fixed

Found by independent testing of the operator's tools, by a model, at e7a6d55.

## How it showed

A restore brought back a removed code, and a job wrote a file in it. After a second restore, from a backup that had the removal, `fsck` linked nothing and exited with 0.

## Cause

The service believed the backup's list of dissolved groups.

## Fix

A group whose descriptor shows that a later era has confirmed it is no longer dissolved.

## Test

`as_root_files_of_a_revived_code_get_names_after_a_second_restore` plays [`or1.py`](../../testing/scenes/tests/or1.py).

## Cost

`code remove` must be repeated then.
