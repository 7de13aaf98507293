# MP3. A truncate did not end a page's loss

Status: fixed

Found by independent testing of the fixes to mappings, by a model, at 55c2ae1.

## How it showed

After a page had been lost, its program emptied the file and lengthened it again. `fsync` still failed, and the page gave `SIGBUS`.

## Cause

Only a truncate's notice ended a loss, and none comes after a lapse.

## Fix

A fault or `fsync` that meets a lost page asks for the truncates since the last failed write-back. A `close` with neither before it still reports the loss.

## Test

[`mp3.py`](../../testing/scenes/tests/mp3.py), played by `as_root_a_truncate_ends_the_loss_of_a_mapped_page`.

## Cost

Two reads for each of those calls.
