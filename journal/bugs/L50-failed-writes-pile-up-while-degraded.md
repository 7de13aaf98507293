# L50. Failed writes kept their user at a limit for as long as a group was degraded

Status: fixed

## How it showed

In a review of [L4](L4-one-loss-blocks-saved-bytes.md)'s fix, and then staged. One member was down and two were full, and a program kept trying to write. After room had been made,
all of that user's writes to the group failed with `EDQUOT`.

## Cause

A write that fails with `ENOSPC` leaves its fragments staged on the members that had room. They count among the user's unfinished records, and were freed only when every member
answered and none had a former. On a nearly full cluster a rebuild can stay unfinished for good.

## Fix

If a page of leftovers has 256 or more of one user's, from earlier epochs, they are freed once a witness set has answered and nobody who answered knows their records.

## Test

`node/tests/service/leftovers.rs`. It has a silent member. A former was not staged.

## Cost

No answer depends on a staged fragment. But if a silent member does hold one of those records, and returns just as another server is lost and a third restarts, that write can be in doubt.
Up to 255 leftovers of each user in a page still wait for the group to be whole.

Neither case has been staged. The first would break P11 as [L4](L4-one-loss-blocks-saved-bytes.md) does, and the README mentions it there. Keeping the fragments would prevent it, but would bring this bug back.
The second can keep a user at the limit only if other users' leftovers spread that user's over more than 64 pages. The README mentions it under E4. A fix is left to try: count a user's leftovers in the group, and not in the page.
