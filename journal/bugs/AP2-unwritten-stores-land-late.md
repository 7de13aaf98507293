# AP2. Stores whose `msync` had failed landed over a later, synced rewrite

Status: fixed

Found by independent testing of users' programs, by a model, at 0a51b52.

## How it showed

An `msync` failed in an outage, and the program kept its mapping. The file was then rewritten and synced, with zeros at those bytes. The next `fsync` on the first node put the old stores back.

## Cause

[US7's fix](US7-full-cluster-ruins-sqlite.md) kept such stores, and learnt of later changes from the servers' notices. After a lapse no range is watched, so none came. It then went by the bytes' values alone.

## Fix

The mount no longer relies on notices for this. Each page notes when its write-back failed. Before its stores are laid over a fault or written again, the mount asks the servers which truncates and writes have come since (`client/src/data/changes.rs`).
A truncate or this node's own write replaces the stores. Another node's write loses the page, which is reported, because that write may be a merge that only repeats old bytes.

Another node's write is dated by the servers' clocks ([MP4](MP4-early-write-taken-for-late.md)), also once it has been compacted ([FB5](FB5-compaction-hides-a-later-write.md)).

## Test

[`ap2.py`](../../testing/scenes/tests/ap2.py), played by `as_root_unwritten_stores_never_land_over_a_later_write`.

## Cost

Two more reads for each fault or `fsync` of a page that has unwritten stores. Other pages cost nothing more.
