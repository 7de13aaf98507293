# RN6. Each `fsync` of a rewritten file waited 5 s for a silent metadata service

Status: fixed

Found by independent testing of the fixes for requeued jobs, by a model, at 55c2ae1.

## How it showed

A buffering node died, a restarted job opened its file, and the service lost its quorum. The job's first two saves took 5 s each, and the later ones gave `EIO`.

## Cause

An `fsync` waits until the service has heard that the file is being written again ([EX4](EX4-lost-buffer-is-published.md)), so that another node can publish it at once. Every `fsync` waited anew.

The `EIO` came from the scene. Its four storage servers were the four voters, and it cut them into halves. Neither half was a majority, so all stopped serving after 8 s, [as they must](../serving-lease.md).
The control, with no lost buffer, failed in the same way. With eight servers no save fails.

## Fix

After one `fsync` has waited in vain, none waits until the reports have got through. They are sent in the background (`client/src/session/loss_reports.rs`).

## Test

`only_one_sync_of_a_rewritten_file_…` in `crates/node/tests/service/lost_buffers.rs`, and [`rn6.py`](../../testing/scenes/tests/rn6.py) on real processes.

## Cost

Just after an outage, another node's rename can come before the report, and get `EIO`.
