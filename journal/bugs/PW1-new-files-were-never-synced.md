# PW1. After one power cut, most servers refused their disks

Status: fixed

Found by independent testing of power cuts and disks, by a model, at e16078b.

## How it showed

On ext4 without a journal, a power cut just after a segment had ended made four or five of six servers say that the next segment was missing.

## Cause

An empty file that serves as evidence was made durable by syncing only its directory. That need not store the inode, so `e2fsck` cleared the name. New segments, `owner-…`, `incomplete`, anchors and birthmarks all did that.

## Fix

`Disk::open` syncs any file that it finds empty, so no caller can forget to. Only the ballast and scratch files opt out.

## Test

The simulated disk now loses files that were never synced, so every test that cuts the power covers this. `power_loss_can_lose_an_empty_file_whose_name_alone_was_synced` pins the rule.

## Cost

One more sync for each new file. Not measured.
