# O3: `server remove` accepts a server that an acknowledged write needs

Status: fixed

## How it showed

At 8+2, C missed a write and returned. A and B were down with intact disks. Both were removed with no warning, and the write was lost with their disks.

## Cause

The check left out the groups in which the server was a former, was skipped whenever a replacement could be seated, and counted members that had headers but no fragments.

## Fix

The server's groups get new epochs, so that every write it took part in must be decided. In each, m other members must have caught up and marked every earlier write, and k of those must
lack nothing and have heard all the others' news. That is checked on a repeat too. `--force` overrides it: see O6.
After a restore the service may not know all of a server's groups. The first fix missed that, so plain removal is now refused until every group is reported and confirmed.

The first fix also went by each member's last report, which was a bug: see [L43](L43-remove-trusts-a-stale-report.md).

## Test

`a_server_is_not_removed_while_a_write_cannot_be_decoded_without_it` in `testing/sim/src/scenarios/removals.rs`, as a member and as a former. The model has `removal-*`.
`after_a_restore_no_server_is_removed_that_may_have_joined_a_group_since_the_copy` in `crates/meta/src/cluster/tests/groups.rs`.

## Cost

A refusal takes up to 6 s. An awaited server usually needs `--force`. The check errs toward refusing: with one parity, writes that stall on the dead server are enough.
Every heartbeat now looks at up to 1,024 unmarked records of each seat.
