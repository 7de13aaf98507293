# FB5. Unwritten stores landed over a later write that had been compacted

Status: fixed

Found by independent testing of the clients, by a model, at 7b02332.

## How it showed

An `msync` failed in an outage. Another node then wrote the old values to those bytes, in 4,096 short writes, and synced. The first node's next `fsync` put its stores over them.

## Cause

[AP2's fix](AP2-unwritten-stores-land-late.md) left compacted records out when it looked for later writes.

## Fix

A compacted record counts as another node's later write, if anything in it may be later than the failure. The page is then lost, with `EIO`.

## Test

`other_nodes_writes_are_still_seen_once_they_have_been_compacted`.

## Cost

The page is also lost if the later write was to other bytes of that record, or was this node's own: [FD4](FD4-compaction-costs-unwritten-stores.md).
