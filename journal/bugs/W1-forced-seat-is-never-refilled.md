# W1. A forced-out member is not replaced beside a fenced successor

Status: fixed

## How it showed

`two_forced_out_members_are_replaced_…` failed when its timing had shifted. At 4+2, two members were forced out while formers of their seats lived, and two others were silent. Only one of the two seats got a successor, and writes
waited until the silent members came back. One of 47 further seeds of that scene showed it too.

## Cause

A successor is fenced until four seats have left the old epoch, and each of these two needed the other's seat for that. The service replaces a member only if the fence can then lift. It counted the forced seats that had
no successor yet, but not a successor that was seated and still fenced. So if the first seat was refilled before the second was forced, the count fell to three.

## Fix

While some removed member's seat awaits a successor, `can_replace` also counts each fenced successor that can speak for its seat, because every former of that seat is up or was forced out.
That decides only when a seat is refilled. The fence itself, on which safety rests, is as it was.

A successor cannot speak for a former that is silent, or that was removed without force. Such a group still waits until the servers that are silent return or are forced out.
That wait is needed, but `status` may not explain it: see [W3](W3-status-hides-a-fence-that-waits.md).

## Test

`a_forced_out_member_is_replaced_beside_a_successor_that_is_fenced_until_then` in `sim/src/scenarios/removals.rs` forces the two out in turn. Without the fix, the second seat is not refilled.

## Cost

Silent members of such a group are replaced at the same time, as they already were when both seats were forced at once.
