# FC3. After a restore, a trash with a short time kept less than no trash

Status: fixed

Found by independent testing of the operator's tools, by a model, at 7b02332.

## How it showed

As in [OR12](OR12-name-change-meets-old-tables.md), but under `trash set --keep 10s`. The kept file was freed after 10 s, not a week.

## Cause

A file that the directory's policy had taken in was left under that policy.

## Fix

Its entry is refiled, if that policy is shorter than a week (`trash::take_in_unasked`).

## Test

`as_root_a_short_trash_keeps_a_week_what_an_old_rename_replaces_after_a_restore` plays [`fc3.py`](../../testing/scenes/tests/fc3.py).

## Cost

As for OR12.
