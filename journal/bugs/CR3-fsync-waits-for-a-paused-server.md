# CR3. A new file's `fsync` waits 250 ms for a paused server

Status: open

## Who found it

Independent testing of the data path, by a model, at e7a6d55.

## How it showed

It did so for each file of several chunks, however long the server had been paused. The fix of EX3 brought this in.

## Cause

Widening a file owes a sync to every seat, slow ones included.

## Fix

Proposed: do not wait for a seat that is known to be slow.

## Test

[`cr3.py`](../../testing/scenes/tests/cr3.py).
