# OP7. A declined `recover` has upgraded the voter for good

Status: fixed

Found by independent testing of the operator's tools, by a model, at e16078b.

## How it showed

`recover` on a directory of format 9 was answered with no, and said "nothing was changed". The old release then refused the directory.

## Cause

To plan, it opened the voter's engine, which upgrades it.

## Fix

It opens no folder that an earlier release could still use. Without `--from` it refuses such a voter, and says what to do.

## Test

`a_recovery_that_is_only_planned_leaves_an_old_directory_in_its_format`, in `node/tests/upgrade/old_clusters.rs`.

## Cost

The new release must be started once on an old directory before it can recover from that voter.
