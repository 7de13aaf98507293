# OR11. Raising `--keep` does not save entries from before a shorter setting

Status: fixed

Found by independent testing of the operator's tools, by a model, at e7a6d55.

## How it showed

After `--keep 10s`, `rm`, `--keep 0` and `--keep 30d`, the entry expired in 10 s.

## Cause

Only the directory's present policy was lengthened.

## Fix

All its earlier policies are lengthened too.

## Test

`as_root_a_longer_keep_saves_entries_of_earlier_settings` plays [`or11.py`](../../testing/scenes/tests/or11.py).

## Cost

One table, which `trash set` reads whole.
