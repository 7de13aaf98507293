# L43. `server remove` could accept the last copy on a stale report

Status: fixed

## How it showed

By reading, and then staged at 2+2. A member had missed a write, and two of its holders were down. The member reported that it lacked nothing, heard of the write, and had its next report held up.
Its peer reported that it had told it everything. One of the two holders was then removed with no warning, though the write could not be decoded without it.

## Cause

[O3](O3-remove-accepts-the-last-copy.md)'s check combined reports that were made at different moments, in either order.

## Fix

When the check passes, the service calls the roll and checks again. A member is whole only if its peers had told it everything in the first reports, and it lacks nothing in the second.
A report answers a roll call only if it repeats that call's number. Before, an old report that was sent again after a lost reply counted too.

A review found that the second check still used whichever report had arrived last. That could be an older one, delayed on an earlier connection, or the last before a disk began to hang.
Now the report that is judged must itself have the call's number.

## Test

`a_server_is_not_removed_on_a_report_from_before_a_member_heard_of_a_write`, in `testing/sim/src/scenarios/removals.rs`. `no_server_is_removed_on_a_report_that_was_made_before_the_roll_call`, in
`crates/meta/src/cluster/tests/groups.rs`, hands the service the reports in those orders. A report that is sent again was not staged.

## Cost

A removal takes one more roll call, which is up to 1.5 s if a server has just gone down. Heartbeats and their replies have a new field.
