# K7. Two old disks can leave a dropped write undecided

Status: open. Reads fail with an error, and no answer is wrong

## How it showed

In the first version of the simulator's scene for `FenceWithoutFloors`, where the settler's image was taken just after its drop.

## Cause

One member still holds the dropped write, and two old disks inherit its header while they are blank. They then count as two lost holders.

## Fix

None. See [old-disks.md](../old-disks.md) for the rule that would be needed.

Since a fence hands on the marks, it seemed that a witness set which knows the fact, and has no mark, could drop the record. By reading, that would lose a write that had returned. A fence leaves out the marks that every peer has read past in the log,
but the log does not send a mark to a peer that is known to hold the record. So if all n hold it, two marks can be all that there are, and two old disks take both. The rule would need each fence to send every mark of its epochs. It was not built.

## Test

`known_bug_k7_…` in `sim/src/scenarios/late_calls.rs`. Ten of its 16 seeds showed the bug.
