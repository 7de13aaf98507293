# PG3. After a lapse, a page fault needs the metadata service

Status: open

Found by independent testing of the fixes for mappings, by a model, at b0f8b60.

## How it showed

With no metadata quorum, a mount paused for 3 s or a storage server restarted. A touch of a small mapped file then had no answer in five deadlines. At e16078b it was answered.

## Cause

[KE9's fix](KE9-sigbus-during-a-pause.md) makes the size far at a lapse. A fault that reaches the file's end must lower it by the mount's own `stat`, and both that and the walk to the file ask the metadata service.

## What is left

All of it. The mount should answer its own walk and `stat` from a measured size and the last known attributes.
Serving the last page under the far size after a timeout was rejected without a trial: a busy mount would then show zeros beyond the file's end, whereas waiting loses nothing.

## Test

`known_bug_pg3_…` plays [`pg3.py`](../../testing/scenes/tests/pg3.py).
