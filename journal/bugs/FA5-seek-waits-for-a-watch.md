# FA5. On a slow network, a seek to the end gave `EIO` after another node's truncate

Status: fixed

Found by independent testing of the core, by a model, at 7b02332.

## How it showed

A program had a file open with `O_RDWR`, and another node emptied it. With 0.7 s each way on all links, `lseek(fd, 0, SEEK_END)` waited out the deadline.

## Cause

Such a file may have an untouched mapping, so the seek has its end watched ([RC3](RC3-untouched-mapping-gets-sigbus.md)). Every later measure is then made under that watch.
A new watch needs two round trips within its 1.7 s, so it lapsed before each answer. The `stat` by which the seek lowers the kernel's size never ended.

## Fix

If the seek has taken over half of that term so far, it times one more plain measure. If that is as slow, it takes no watch. Mappings do not work on such a network anyway ([RD3](RD3-fault-never-ends.md)).

Dropping the watch after its time-out would not do, because the tasks that a lapse starts keep it alive until their own deadlines.

## Test

[`fa5.py`](../../testing/scenes/tests/fa5.py), played by `as_root_a_seek_finds_a_truncated_end_over_a_network_too_slow_for_a_watch`.

## Cost

Such a seek takes up to 0.85 s more. While servers answer that slowly, a mapping's first touch during the seek can get `SIGBUS` on a page that another node has just added.
A file whose end is watched for a mapping or an untraced caller still needs a network that can keep a watch.
