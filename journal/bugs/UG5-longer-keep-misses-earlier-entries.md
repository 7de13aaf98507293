# UG5. A longer `--keep` on a subdirectory did not save its entries

Status: fixed

Found by independent testing of the fixes for restores and the trash, by a model, at 0a51b52.

## How it showed

After `trash set / --keep 10s`, `rm run/result` and `trash set run --keep 1d`, the entry was listed with a day, and expired in 10 s.

## Cause

An entry stays under the policy that held at its deletion. [OR11](OR11-longer-keep-misses-earlier-entries.md)'s fix lengthens only the policies of the directory that is set.

## Fix

When an entry's time is up, it passes to the setting that now covers its directory, if that is longer.

## Test

`a_longer_setting_on_a_subdirectory_keeps_what_was_deleted_there_before`, in the tests of `node`.

## Cost

Each expiry walks up to the nearest setting. Entries also stay longer if their directory has moved below a longer one.
