# CR1. Two old disks can undo a synced truncate

Status: fixed

## Who found it

Independent testing of the data path, by a model, at e7a6d55.

## How it showed

A file was cut and synced while a server was down. Two disks then went back in time, and it gave its old bytes. 3 of 3 runs.

## Cause

Delivering a cut raises no floors (`meta/src/cluster/truncate/delivery.rs`). Fencing tokens shared the gap.

## Fix

A member's answer to a fact carries its disk's position. The leader commits those as floors before it calls a cut or a fencing token delivered. Two old disks are then recognised, and reads fail.
A service that is short of room skips that, as it does for [`fsync`](../synced-evidence.md#what-is-left).

## Cost

One more commit for each batch of truncates, and for each fence. It was not timed.

## Test

[`cr1.py`](../../testing/scenes/tests/cr1.py).
The scene shows the bug at 0a51b52.
