# PW4. With asynchronous journal commits, one power cut made every server blank

Status: fixed

Found by independent testing of power cuts and disks, by a model, at e16078b.

## How it showed

On ext4 with `data=writeback,journal_async_commit`, a torn last batch passed for rot on all six servers.

## Cause

The [one-sync shortcut](../one-sync.md) was taken on any ext4 with a journal. With that option a commit can overtake the flush of the data.

## Fix

On ext4 the shortcut needs `data=ordered` with barriers, which is the default. Everything else writes receipts.

## Test

`as_root_only_ext4_in_its_default_mode_is_trusted_to_store_data_before_length`, on loop devices.

## Cost

With `data=writeback` or `data=journal`, a batch that lengthens the log takes two syncs. Not measured.
