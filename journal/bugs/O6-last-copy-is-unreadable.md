# O6: at three copies, two losses leave the third copy unreadable for good

Status: fixed

## How it showed

Two servers of a 1+2 group were destroyed. `server remove` was refused, and empty servers at their addresses changed nothing.

## Cause

A fence, a witness set and a read each take two members. Waiting is right, since the two may have had the last writes, but the operator had no way to end it.

## Fix

`server remove --force` says what may be lost, and marks the server as forced in the groups that may need it. Such a seat counts toward a fence. A member that has heard all that is left is caught up,
provided that one of those is not blank. A removed seat counts as blank even with no successor, so force also works with no spare. If a forced server returns, its fragments are used but its word is not.
The command refuses a server that still answers, and one that was paused asks the service before it serves again. What remains is O21.

The first fix had three holes, all for servers that are forced out and then return:

- A group whose members had all been forced out never served again, though every disk was back. Force now leaves a group alone if it has no other member to go on from.
  It then serves again once that last server is back, for which a blank successor now reads the book of a former that returns. The others alone do not revive it, because their word is not used.
- With no spare, `status` advised emptying their directories, though those had the only fragments. It does so now only if a plain removal would pass its check.
- After a restore, a group waited for the word of a forced member, which never gives it. It now counts as removed.

## Test

`the_last_copy_is_served_once_the_other_two_are_forced_out`, `force_ends_the_wait_for_a_server_that_no_spare_can_replace` and
`servers_that_are_forced_out_while_they_are_paused_serve_no_old_read_when_they_wake` in `testing/sim/src/scenarios/removals.rs`. The model has `forced-*`.
For those that return, the same file has `a_group_whose_members_were_all_forced_out_…`, `a_group_with_only_empty_successors_…`, `nobody_is_told_to_empty_…` and `servers_that_are_forced_out_at_any_moment_…`,
and `crates/meta/src/cluster/tests/groups.rs` has `after_a_restore_a_group_does_not_wait_…`.

## Cost

Two losses at 1+2 wait for an operator, as they must. Reads still need a read quorum, so a lone survivor needs one more server. Descriptors have a new field.
After a pause of over 7 s, a server answers only after one call to the service, or 3 s if that is down. An idle server wakes once more every 2 s.
