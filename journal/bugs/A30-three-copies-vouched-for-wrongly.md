# A30. With three copies, a disk can be vouched for wrongly

Status: partly fixed. A copy at a new address is no longer intact. A second old disk, or a copy at the same address, can still give old bytes.

## How it showed

Both cases came with the fix of [A12](A12-three-copies-wait-after-one-loss.md). Before it, the group waited in each. They were staged in the simulator.

1. **A copy.** Two members and a client were cut off, and a copy of the first member's directory was started outside. Its keepers vouched for it, and with the third member it took a write. The client behind the partition went on reading the old bytes.
2. **Two old disks.** A write reached the first and third members. Of the first's keepers, only the third member and one other server were told. That server and the first then went back in time, and the third fell silent. The other keepers vouched for the old disk, and reads gave the old bytes.

## Cause

A read quorum is two members, so the original and a silent member are one, while the copy and the third are a witness set. And a proof hears all keepers but one, which may leave just one that was told.

## Fix

The service raises the floor of a server that registers at another address, so that disk is not intact.

## What is left

A copy at the original's own address, in the other half of a split network, and case 2. In both, the servers that answer have the same disks and get the same messages as after a restart beside a destroyed member, with no
other fault. So they cannot wait here unless they wait there too, which is A12.

With three keepers, case 2 cannot be closed by telling more servers either. A write must return while one server and the service are down (P17), so only the two members and one other server know of it. With four keepers, a pledge could wait for three.
That would take a further fault to defeat, but any two keepers that are down would then hold up writes. It has not been built.

Case 2 needs two old disks at once. Those can lose a write at 1+2 in any case, if they are the two that had it, and at 2+2 too.

## Test

`a_copy_does_not_pass_for_intact_…` in `sim/src/removals.rs`. `known_bug_a30_…` there shows case 2. The copy at the same address has no test, because the simulator gives each machine an address of its own.

## Cost

At 1+2, a server that comes back at another address beside a lost member waits for an operator, as it did before A12's fix.
