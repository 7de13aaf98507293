# FF4. `tar -S` cut a file short after its writer had died

Status: fixed

Found by independent testing of the fixes to lost buffers, by a model, at 2a9d4d5. No release had it.

## How it showed

A sparse file in a `--buffered` directory was synced, and still open when its node died. `tar cSf` on another node exited with 0, and its copy ended at the first hole.

## Cause

Since [EX4's fix](EX4-lost-buffer-is-published.md), such a file shows no hole to a seek, and a read of one fails. Its `st_blocks` still said sparse. So `tar` scanned it for zeros, and that scan takes an error for the end.

## Fix

`st_blocks` shows no hole either. `tar` then reads the file plainly, and reports the error.

## Test

[`ff4.py`](../../testing/scenes/tests/ff4.py), played by `as_root_tar_cuts_no_sparse_file_short_after_its_writer_has_died`.

## Cost

`du` counts such a file at its full size, until it is rewritten or touched.
