# OR5. After every disk has been changed, a restore lets the trash delete a live file

Status: fixed

Found by independent testing of the operator's tools, by a model, at e7a6d55.

## How it showed

A file left the trash after the backup. Each server's disk was then changed in turn. After `recover` and `fsck` the file expired.

## Cause

The servers' notes were sent once, and no new disk got them.

## Fix

The tables keep the notes too, and the leader sends them all again whenever a server joins or restarts. `server remove` does not wait for that.

## Test

`as_root_notes_on_files_outlast_a_change_of_every_disk` plays [`or5.py`](../../testing/scenes/tests/or5.py).

## Cost

One row for each restored file, and each new leader sends every note. Not measured.
