# FC9. `--off`, a shorter `--keep` or `rmdir` took a subdirectory's longer time back from its entries

Status: fixed

Found by independent testing of the operator's tools, by a model, at 7b02332.

## How it showed

As in [UG5](UG5-longer-keep-misses-earlier-entries.md), an entry was given a day by a later setting on its directory. That was then turned off or shortened, or the directory was removed, and the entry expired after its first 10 s.

## Cause

An entry passes to a longer setting only when its time is up, and only a live directory's present setting counted.

## Fix

A setting that is shortened or turned off is remembered, with the last entry that it covered. Those count too, as do the settings of removed directories (`longest_promise` in `meta/src/namespace/trash/lifetime.rs`).

## Test

`as_root_no_change_of_a_setting_takes_time_from_entries_below_it` plays [`fc9.py`](../../testing/scenes/tests/fc9.py).

## Cost

A row for each such change. It goes with the directory, or with a later change once it is moot.
