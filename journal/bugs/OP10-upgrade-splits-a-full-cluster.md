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

Neither makes the default safe. A barrier would: a node that has passed its check waits until most voters have passed theirs. It was designed against the code, and not built:

- The list of servers is inside the old tables, so only voters can be counted. Servers that refuse beyond a code's parity would still split the cluster.
- It would hold back for good a cluster that has lost its voters, and a directory that is started alone so that `recover` can read it. A recovered node, which waits for the servers ([RS1](RS1-unused-recovery-meets-no-leader.md)), would be waited for in turn.
- `every_node_may_lose_power_at_any_step_of_its_migration` migrates each node alone, and would have to be replaced.

## What was tried

Asking for less room, so that full nodes would not refuse: twice the rows' weight in place of four times, 32 KiB in place of 128 beside that, and the log's ballast counted too.
`a_migration_is_refused_beforehand_unless_it_fits` then failed. With 192 KiB to spare the check passed, and the migration met a full disk. That is worse than a refusal that changes nothing, so it was taken out. The three were not tried one by one, and no smaller bound would rule a split out.

## Test

`known_bug_op10_…` plays [`op10.py`](../../testing/scenes/tests/op10.py). It uses a small recorded cluster, on disks that are shrunk around it.

**Second reading, by a model.** Agreed that this attempt failed. It was the one that could not close the bug: the check that changes nothing, and the barrier, are still to be tried.
