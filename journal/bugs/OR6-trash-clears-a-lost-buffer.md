# OR6. `rm` and `trash restore` make a file with lost writes pass for whole

Status: fixed

Found by independent testing of the operator's tools, by a model, at e7a6d55.

## How it showed

A buffered file lost writes, was deleted and was restored. It read as zeros, and `sync` and `mv` put it over the good checkpoint. After `migrate`, its mount read zeros too.

## Cause

The mount forgot the loss of any file with no links, and kept it by inode number.

## Fix

It keeps the loss of a file in the trash, and refuses to migrate a file that lacks its writes. If another node migrates the file, only the service's doubt is left, as for any other node in [EX4](EX4-lost-buffer-is-published.md).

## Test

`as_root_a_file_with_lost_writes_stays_spoilt_through_the_trash` plays [`or6.py`](../../testing/scenes/tests/or6.py).

## Cost

Until the entry expires, that mount's `syncfs`, unlinks and renames make more requests. Not measured.
