# RS1. An unused recovery takes over while the service has no leader

Status: open

Found by independent testing of the fixes for restores, by a model, at b0f8b60.

## How it showed

`recover` was run on a node that stayed off, and the old voters came back and served. Within 15 minutes the node started, while their leader was killed or paused. A `mkdir`, a new file's name and a rename were undone.

## Cause

[OP1](OP1-unused-recovery-takes-over.md)'s fix looked for a leader once, and took over if none answered.

## Fix, in part

Leaders keep adding to the storage servers' backups. If one of those is from after the recovery, the node waits up to 2 minutes for a leader to join, and otherwise refuses to start.

## What is left

The node still takes over if no such backup is reported. That is so when the other nodes are all stopped or cut off, when no change has reached a backup yet, or when the leader's clock is behind by more than the time since `recover`.

Waiting whenever a quorum of old voters answers would need no clock. It was not built, because `recover --from` followed by starting all nodes together would then lose the recovery by a race.
A whole fix has each server compare its backup with the recovery before it follows that.

## Test

`a_recovery_that_was_never_used_takes_no_name_from_a_service_that_is_between_leaders` and `known_bug_rs1_an_unused_recovery_that_starts_first_undoes_later_names`, in `cli/tests/cluster/recovery.rs`.

## Cost

If the lost leader's clock was ahead, a good recovery can be refused, and `recover` must be run again. Not measured.
