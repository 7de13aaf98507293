# FB3. A mapper's own wrong clock let unwritten stores land over a later write

Status: fixed

Found by independent testing of the clients, by a model, at 7b02332.

## How it showed

A node whose clock was two minutes ahead had written nothing since it mounted. Its `msync` failed in an outage, and another node then synced zeros to those bytes. The first node's next `fsync` put the old stores over them. With its clock behind, the repeat gave a needless `EIO`.

## Cause

[MP4's fix](MP4-early-write-taken-for-late.md) dated the failure by the mount's corrected clock. Only writes correct it.

## Fix

A failure that the clock cannot date is dated by the node's uptime. The clock is compared with the servers' before that is converted.

## Test

`a_node_that_has_written_nothing_dates_others_writes_rightly_whatever_its_clock_says`.

## Cost

One round trip, after a failed `msync` on such a node.
