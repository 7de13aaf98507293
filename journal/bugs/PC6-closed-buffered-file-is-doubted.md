# PC6. A buffered file that was synced and closed gives `EIO` once its node dies

Status: open

Found by independent testing, by a model, at 651906b3. It was still there at 33d643ab.

## How it showed

In a `--buffered` directory, a job synced, closed and renamed a checkpoint with a hole. Its node died, and another node got `EIO` from the hole.
It showed in two ways: the node died just after the rename, or it died 10 s later while a program there had the file open to read.

## Cause

A node keeps its [permit to buffer](../permits.md) until 100 ms after it has closed the file's last descriptor, even a read-only one.
When a lease lapses, `lost_buffers::note_lapse` doubts every file on which that lease has a permit.

## Why it is still open

The plan was for claims to replace permits. Claims did take over checkpoints, so this no longer touches the default mode, but `--buffered` stayed for small appends and overwrites.
The likely fix is to give the permit back at the last writer's close, and to wait for that in a rename. That adds a commit to each close of a buffered file, and was not tried.

## Test

[`pc6.py`](../../testing/scenes/tests/pc6.py) plays the case with a reader.
