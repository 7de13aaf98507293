# OP10. Upgrading a full cluster splits it, so that neither build can serve

Status: open

## Who found it

Independent testing of the operator's tools, by a model, at e16078b.

## How it shows

A cluster of disk format 9 had filled ten disks of 360 MiB, and had 62 MB of metadata. The metadata node and the three servers that do not vote migrated for good. The seven voting servers exited for want of room.
The new build then had no metadata service to delete files with. Under the old build the four migrated nodes exited, and a synced file gave `EIO`. 2 of 2 runs. Two runs with less metadata upgraded.

## Cause

Each node checks its own room as it starts (`node/src/upgrade.rs`), and nothing checks the cluster first. The check wants four times the rows' weight, and counts only that engine's ballast.

## Proposed fix

Count and spend the other engine's ballast, or drop the old `index` once `rows` is confirmed. Add a check that changes nothing, to run on every node before any is started.

It was not reached, so nothing has been tried.

## Test

`known_bug_op10_…` plays [`op10.py`](../../testing/scenes/tests/op10.py). It uses a small recorded cluster, on disks that are shrunk around it.
