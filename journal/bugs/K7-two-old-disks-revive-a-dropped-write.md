# K7. Two old disks can leave a dropped write undecided

Status: fixed

## How it showed

In the first version of the simulator's scene for `FenceWithoutFloors`, where the settler's image was taken just after its drop.

## Cause

One member still holds the dropped write, and two old disks inherit its header while they are blank. They then count as two lost holders.

## Fix

A fence now leaves each mark on m + 1 members, where it was sure of only two. So k + 1 members with no mark are enough to drop a record of a settled epoch, even if one of them is blank (`Evidence::was_never_marked`).

Since a fence hands on the marks, it seemed that a witness set which knows the fact, and has no mark, could drop the record. By reading, that would lose a write that had returned. A fence leaves out the marks that every peer has read past in the log,
but the log does not send a mark to a peer that is known to hold the record. So if all n hold it, two marks can be all that there are, and two old disks take both.
It seemed that each fence would have to send every mark of its epochs. But a holder that has no unmarked record has the mark already. So it is enough that m + 1 of the members that are sent the marks report themselves settled.

A fact that an earlier release stored is sure of only two marks. It left marks out only if every member was up, and those mark what they hold within seconds.

## Test

`a_dropped_write_is_decided_though_two_disks_…` in `sim/src/scenarios/late_calls.rs`. Ten of its 16 seeds showed the bug. In the model, `without-marks-on-settled` loses a write.

## Cost

None.
