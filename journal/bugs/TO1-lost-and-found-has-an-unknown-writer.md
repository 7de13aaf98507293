# TO1. A job goes on writing a `lost+found` file that the service believes closed

Status: fixed

Found by independent testing of the operator's tools, by a model, at e16078b.

## How it showed

A job had a file open that was newer than the restored backup. Once `fsck` had linked it, the job's writes succeeded. `stat` gave 0 for 3 MiB of synced bytes, and `migrate` swapped the open file and lost writes.

## Cause

The mount took its new lease while the inode was missing. `resume` neither registered nor fenced the writer, and the layout check passed as soon as the file was linked.

## Fix

As for [TO11](TO11-migrate-loses-a-paused-writers-bytes.md): such a writer is fenced, and gives `ESTALE` as the runbook says. A mount that returns only after `fsck` finds the inode, and is registered as usual.

A reader of such a file has no hold either. New descriptors on its node shared its open, so a write through one did not cancel a migration, and was lost. An open of a file that has been open since before a restore now takes the hold again.

## Test

`a_descriptor_of_a_forgotten_file_cannot_change_it_once_it_is_in_lost_and_found`, in `node/tests/service/forgotten.rs`.
`a_write_during_the_copy_is_kept_though_its_node_has_had_the_file_open_since_before_a_restore`, in `node/tests/service/migrations.rs`.

## Cost

The job must open the file again.
