# PG5. In a container, resizing a mapping gave `ETXTBSY`

Status: fixed

Found by trying 30 kinds of call beside a dirty mapping, in search of [US5](US1-memmap-flush-hangs.md#us5), just after e7a6d55.

## How it showed

A program stored to a mapping, and called `ftruncate` with the file's present size, as Python's `mmap.resize` does.

## Cause

The truncate wrote the pages back, under a hold that keeps writers out and is closed a moment later. Other truncates wait for such a close. An untraced caller's truncate to the same size did not.

## Fix

It waits too.

## Test

`as_root_an_unseen_caller_can_resize_…` plays [`pg5.py`](../../testing/scenes/tests/pg5.py).

## Cost

None.
