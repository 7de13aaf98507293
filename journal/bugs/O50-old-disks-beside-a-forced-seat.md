# O50. Old disks beside a forced seat give old bytes

Status: fixed. The write is lost in any case, since every disk that had it is. The bug is that its bytes gave no error.

## How it showed

It was found by reading, and then staged at 3+3 with no spare. One server dies and is forced out while its peers cannot vouch for it. A later write misses one member, and the other four then go back to before it.
All four are recognised as old. They catch up from the member that missed the write, with no `server accept` and no suspicion, and a read gives the bytes from before it.

## Cause

While a descriptor names a forced removal, `Tally::lets_catch_up` let members catch up from all that is left. The removal decided whether to make the group suspect by the disks that were lost then, and nothing decided again.

## Fix

A write has k + 1 holders, so that rule is safe while at most k seats are blank or vacant. Beyond that, `awaits_acceptance` in `protocol/src/quorum.rs` asks whether each blank member is accounted for:
it has followed a removed server and not restarted since, or it had registered when the group became suspect. If one is not, the group waits, `status` names its blank members, and `server accept` makes it suspect.

The first idea was that a removal should also accept the disks that are old at that moment. The suspicion's epoch says as much, is already in the descriptor, and ends when the losses are accepted, which an acceptance would not.

At first all of a seat's formers had to be removed. That made `a_forced_out_member_is_replaced_though_a_former_of_its_seat_lives` wait with every disk intact. The last former is enough, since the others took no write after it.

The reconciler still asks only `lets_catch_up`. A seat with a living former must get its successor before the whole group can be heard, and so before anything can be accepted.

The wait can be needless: a successor that restarts while it is still blank looks like an old disk. The model does not have this rule. A second reading found no fault in it.

## Test

`old_disks_beside_a_forced_seat_give_no_old_bytes_and_wait_to_be_accepted` in `sim/src/scenarios/old_disks.rs`.
