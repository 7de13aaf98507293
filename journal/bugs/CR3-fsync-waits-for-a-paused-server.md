# CR3. A new file's `fsync` waits 250 ms for a paused server

Status: fixed

## Who found it

Independent testing of the data path, by a model, at e7a6d55.

## How it showed

It did so for each file of several chunks, however long the server had been paused. The fix of EX3 brought this in.

## Cause

Widening a file owes a sync to every seat, slow ones included.

## Fix

If a member of the first group is known to be slow, the widening counts as exposed, as a write does that has missed a member. `fsync` then has the service commit the others' positions, and waits for no member.

## Cost

One commit of the service, which the file's writes would need anyway.

## Test

[`cr3.py`](../../testing/scenes/tests/cr3.py), and `the_sync_of_a_file_that_has_widened_…` in `sim/src/scenarios/old_disks.rs`.
The scene shows the bug at 0a51b52, and the other test fails with the fix undone.
