# L50. Failed writes kept their user at a limit for as long as a group was degraded

Status: fixed

## How it showed

In a review of [L4](L4-one-loss-blocks-saved-bytes.md)'s fix, and then staged. One member was down and two were full, and a program kept trying to write. After room had been made,
all of that user's writes to the group failed with `EDQUOT`.

## Cause

A write that fails with `ENOSPC` leaves its fragments staged on the members that had room. They count among the user's unfinished records, and were freed only when every member
answered and none had a former. On a nearly full cluster a rebuild can stay unfinished for good.

## Fix

A member that cannot hear its whole group asks the service to settle its leftovers' files, as for a lock. That frees the fragments, once their records can be dropped without them.

The first fix simply freed a user's leftovers if there were 256 or more. A silent member might hold one of those records, and if it returned just as another server was lost and a third restarted, that write was in doubt, as in [L4](L4-one-loss-blocks-saved-bytes.md).

## Test

`node/tests/service/leftovers.rs`. It has a silent member, and one user or three. A former was not staged.
`staged_fragments_are_freed_beside_a_silent_holder_…` in `sim/src/scenarios/overwrites.rs` has the holder that returns.

## Cost

In a degraded group, leftovers wait for the metadata service, and for k + 1 members with room for a row. At 1+2, which only upgraded clusters have, settling takes all three members, so they wait for a return or a replacement.
