# PW5. The remedy for forgotten anchors came too late

Status: fixed

Found by independent testing of power cuts and disks, by a model, at e16078b.

## How it showed

A cluster was moved with `cp -a` and started once without its anchors. Copying them afterwards brought the voters back, but every server stayed blank.

## Cause

A store took a copy with no anchor for old at once, and stored that.

## Fix

It does so only if the service says that the cluster is available without it. Otherwise it changes nothing, names the remedy in its log, and tries again.

## Test

`a_cluster_that_was_moved_without_its_anchors_serves_once_they_follow`, and `one_server_that_was_moved_without_its_anchor_catches_up_by_itself`.

## Cost

Such a server waits for the service, or for its anchor.
