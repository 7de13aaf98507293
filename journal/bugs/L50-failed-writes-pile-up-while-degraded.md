# L50. Failed writes kept their user at a limit for as long as a group was degraded

Status: fixed

## How it showed

In a review of [L4](L4-one-loss-blocks-saved-bytes.md)'s fix, and then staged. One member was down and two were full, and a program kept trying to write. After room had been made,
all of that user's writes to the group failed with `EDQUOT`.

## Cause

A write that fails with `ENOSPC` leaves its fragments staged on the members that had room. They count among the user's unfinished records, and were freed only when every member
answered and none had a former. On a nearly full cluster a rebuild can stay unfinished for good.

## Fix

If a member has 256 or more of one user's leftovers in a group, from earlier epochs, they are freed once a witness set has answered and nobody who answered knows their records.
At first they were counted page by page. Other users' leftovers could then spread one user's so thinly that none was freed.

## Test

`node/tests/service/leftovers.rs`. It has a silent member, and one user or three. A former was not staged.

## Cost

No answer depends on a staged fragment. But if a silent member does hold one of those records, and returns just as another server is lost and a third restarts, that write can be in doubt.
Up to 255 leftovers of each user in a group still wait for the group to be whole.

That write in doubt has not been staged. It would break P11 as [L4](L4-one-loss-blocks-saved-bytes.md) does, and KNOWN-ISSUES.md mentions it there. Keeping the fragments would prevent it, but would bring this bug back.
