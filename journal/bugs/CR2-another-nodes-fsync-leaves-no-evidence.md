# CR2. Two old disks can undo a write that only another node synced

Status: open

## Who found it

Independent testing of the data path, by a model, at e7a6d55.

## How it showed

A node wrote and closed a file while a server was down, and another called `fsync`. Two disks then went back in time, and the file gave its old bytes. 3 of 3 runs.

## Cause

Only the writer's mount knows that the write is exposed (`client/src/data/exposure.rs`), and only its own `fsync` reports that.

## Fix

Proposed: report at `close`, and in the background. A first attempt was not finished.

## Test

[`cr2.py`](../../testing/scenes/tests/cr2.py).
