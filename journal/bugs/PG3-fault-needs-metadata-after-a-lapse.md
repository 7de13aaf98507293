# PG3. After a lapse, a page fault needs the metadata service

Status: fixed

Found by independent testing of the fixes for mappings, by a model, at b0f8b60.

## How it showed

With no metadata quorum, a mount paused for 3 s or a storage server restarted. A touch of a small mapped file then had no answer in five deadlines. At e16078b it was answered.

## Cause

[KE9's fix](KE9-sigbus-during-a-pause.md) makes the size far at a lapse. A fault that reaches the file's end must lower it by the mount's own `stat`, and both that and the walk to the file ask the metadata service.

## Fix

A walk to a file handle gets the [echo of the root](../../crates/fuse/src/kernel/aliases.rs), as one to an alias does. If the service has not answered that `stat` in half a second, the mount may answer with the size that the storage servers give, and with the rights and times that the kernel already has.

Serving the last page under the far size after a timeout was rejected without a trial: a busy mount would then show zeros beyond the file's end.

## Test

`as_root_a_fault_after_a_pause_needs_no_metadata_service` plays [`pg3.py`](../../testing/scenes/tests/pg3.py).
A first test ended the quorum by killing the metadata node and two of five storage servers at 2+3. It had not finished after 60 s with the fix, and the reason was not found.

## Cost

Without the service, such a fault waits a second for each walk, and half a second for the `stat`.
