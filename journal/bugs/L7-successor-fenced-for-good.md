# L7: at 1+2, one loss beside a cut wedges a group for good

Status: fixed

## How it showed

A seat went to a server that was cut off before it heard of it. Its former was let go, to serve as the spare, and another member was destroyed. The successor stayed fenced for good.

## Cause

Lifting a fence takes two seats at 1+2. With the former gone, both had to be other members.

## Fix

The formers of a silent member are let go only if the other members, less one, can lift its fence. That means k > 1.

## Test

`at_three_copies_a_successor_that_was_cut_off_is_unfenced_though_another_member_is_lost` in `testing/sim/src/scenarios/removals.rs`, and
`at_three_copies_a_former_keeps_its_book_though_the_other_members_have_marked_everything` in `crates/meta/src/cluster/tests/groups.rs`. The model has `without-spare-needs-fence`.

## Cost

Now waiting for an operator: at 1+2, a server that dies while a seat moves to it, if the seat's former is the only spare. The group works meanwhile, on two members.
That breaks no promise: reads and writes go on, and only the third copy waits, until the server returns, another is added, or the operator runs the `server remove --force` that `status` gives. KNOWN-ISSUES.md mentions it under A12.
