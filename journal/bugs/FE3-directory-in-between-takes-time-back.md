# FE3. A directory in between can take a longer time back from entries of the trash

Status: open

Found by independent testing of the fixes for the trash, by a model, just after that of [FC9](FC9-changed-setting-takes-time-back.md).

## How it shows

The root keeps 10 s. After `rm a/sub/result`, `trash set a --keep 1d` gives the entry a day. Then `trash set a/sub --keep 5s`, or `mv a/sub .`, has it expire after its first 10 s.

## Cause

An entry passes to a longer setting only when its time is up. The search stops at the nearest setting, and goes by where the directories are then. Only a directory's own earlier settings are remembered, not inherited ones.

## Fix

None has been tried. A new setting, and a directory's rename, would have to remember the time that was inherited until then.

## Test

`known_bug_fe3_as_root_a_directory_in_between_takes_no_time_from_the_trash` plays [`fe3.py`](../../testing/scenes/tests/fe3.py).
