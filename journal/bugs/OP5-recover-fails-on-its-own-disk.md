# OP5. `recover` fails where `voter` is a disk of its own

Status: fixed

Found by independent testing of the operator's tools, by a model, at e16078b.

## How it showed

With `voter` as a mount point, `recover` failed with "Device or resource busy". With a symbolic link, it moved the voter to the parent's disk.

## Cause

It renamed the folder itself.

## Fix

In those cases it copies the files, with the format files last, and removes the originals afterwards.

## Test

`a_recovered_voter_stays_on_the_disk_that_its_folder_leads_to`, in `cli/tests/cluster/recovery.rs`.

## Cost

The node's directory needs room for two copies of the voter.
