# TO3. After `migrate`, a node that was paused reads old bytes

Status: fixed

Found by independent testing of the operator's tools, by a model, at e16078b.

## How it showed

A reader's mount was paused past its lease. `migrate` swapped the file, and another node overwrote and synced it. The reader woke, and got the old bytes for about 0.9 s.

## Cause

A lapse drops the holds, so the file looked idle. Reads need no lease, and the original's tombstone reached the servers only with their next heartbeat.

## Fix

- The copy cannot be changed until the original cannot be read. The swap leaves a row in `meta/namespace/replaced.rs`, and opens for writing and truncates wait for it as for a fence. It goes once k + 1 members of each of the original's groups report that the tombstone is on disk, and that they have recalled the file's watches. `migrate` ends its own writer before the swap, so that no descriptor on its node can join that one.
- `migrate` skips a file that was open at some lapse, for as long as some mount is silent and not evicted. So a paused job carries on. The tables do not say whose lease had a file open for reading, and safety does not rest on this rule, so we added no such table.

## Test

`a_reader_that_slept_through_the_swap_never_gets_overwritten_bytes` and `a_file_that_a_silent_mount_has_open_is_left_until_that_mount_is_back_or_evicted`, in `node/tests/service/migrations.rs`.

## Cost

A writer that comes right after the swap waits for a round of heartbeats, and for as long as a group of the original cannot take a write. A dead mount must be evicted before its files can be migrated. A server syncs once after each batch of tombstones. Not measured.
