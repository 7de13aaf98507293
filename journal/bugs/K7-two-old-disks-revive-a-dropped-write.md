# K7. Two old disks can leave a dropped write undecided

Status: open. Reads fail with an error, and no answer is wrong

## How it showed

In the first version of the simulator's scene for `FenceWithoutFloors`, where the settler's image was taken just after its drop.

## Cause

One member still holds the dropped write, and two old disks inherit its header while they are blank. They then count as two lost holders.

## Fix

None. See [old-disks.md](../old-disks.md) for the rule that would be needed.

## Test

`known_bug_k7_…` in `sim/src/scenarios/late_calls.rs`. Ten of its 16 seeds showed the bug.
