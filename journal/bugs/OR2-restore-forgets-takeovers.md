# OR2. A restore lets a paused old job overwrite its successor's file

Status: open

Found by independent testing of the operator's tools, by a model, at e7a6d55.

## How it showed

A node was paused, a new job rewrote its file, and an earlier backup was restored. The old job woke, opened the file with `O_TRUNC`, and succeeded.

## Cause

The table of takeovers goes back with the backup, and a missing row counts as none.

## Proposed fix

For a caller whose gap began in an earlier era, the leader could ask the servers when the file was last written. Nothing has been tried yet.

## Test

`known_bug_or2_as_root_a_restore_lets_no_old_job_overwrite_its_successor` plays [`or2.py`](../../testing/scenes/tests/or2.py).
