# FD4. A node's own writes can cost it the stores of a failed `msync`

Status: open

Found by independent testing of the fixes to mappings, by a model, at 9bb2227.

## How it showed

An `msync` failed in an outage. The program made 4,000 small writes to other pages, and repeated the `msync`. That gave `EIO`, and the stores were gone. No call had confirmed them.

## Cause

[FB5's fix](FB5-compaction-hides-a-later-write.md) takes a compacted record for another node's write if anything in it is later than the failure. Such a record has one time, and names no writer.

## What was weighed

Nothing was built.

| | why not |
|---|---|
| Undo FB5's fix | FB5 undid a synced write in silence. Here unconfirmed stores are lost with an error. |
| Trust the record if no notice has named the page | The outage that fails the `msync` also ends the watch, so notices may have been missed. |
| Trust it if its time is that of an own write | Another node's earlier write may lie beneath that, which is FB5 again. |

A fix needs compacted records to keep a time for each writer, which changes their format.

## Test

[`fd4.py`](../../testing/scenes/tests/fd4.py), played by `known_bug_fd4_…`.

**Second reading, by a model.** Agreed that FB5's fix must stay. A change of format is a cost and no obstacle, so that fix is still to be tried.
