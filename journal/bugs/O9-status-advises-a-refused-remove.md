# O9: after a restore, `status` advises a `server remove` that is always refused

Status: fixed

## How it showed

With two of four servers lost, `status` advised removing them, and `server remove` answered that this would lose data.

## Cause

The advice was given when fewer than a read quorum had spoken, and the removal needed a fence quorum of the others.

## Fix

That finding, and the one for an awaited server, advise `--force`, or `salvage` if so few servers are up that force would be refused. It says if the data is out of reach. Other findings ask the removal's own check which form to advise.
At first the finding for an awaited server, the log and `fsck` still advised `--force` where it is refused. All advice now comes from `ForceAdvice`.

## Test

`after_a_restore_the_removal_that_status_advises_is_accepted` in `crates/meta/src/cluster/tests/groups.rs`. The node's tests of restores check the advice to salvage.

## Cost

None.
