# CR1. Two old disks can undo a synced truncate

Status: open

## Who found it

Independent testing of the data path, by a model, at e7a6d55.

## How it showed

A file was cut and synced while a server was down. Two disks then went back in time, and it gave its old bytes. 3 of 3 runs.

## Cause

Delivering a cut raises no floors (`meta/src/cluster/truncate/delivery.rs`). Fencing tokens probably share the gap.

## Fix

Proposed: commit the members' positions with the delivery. A first attempt was not finished.

## Test

[`cr1.py`](../../testing/scenes/tests/cr1.py).
