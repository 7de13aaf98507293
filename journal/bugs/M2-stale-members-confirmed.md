# M2. After a restore, one empty or old disk confirmed stale members

Status: partly fixed. After a restore, two old disks in one group can still confirm its stale members.

## How it showed

A 2+2 group was A, B, C and D in the backup, and A, B, K and L when a file was overwritten. After the restore, C, D and an empty or old A served the old bytes, and became the group for good.

## Cause

A read quorum of the listed members confirmed a group, and it shares only one member with those who know of a change. An empty directory counted as a member that had spoken. And members served before any confirmation.

## Fix

Confirmation takes one more than a read quorum, of which at most one may be empty. A member that an operator has removed counts. If several are empty, every other server must be up or removed.
The descriptor says `unconfirmed` until then, and members refuse every call in such a group (`Seats::confirmed_member`).

## What is left

If A and B both have old disks, all four listed members agree with the backup. While K and L are silent, the group is confirmed and serves the old bytes, though K and L have enough to decode the new ones. That breaks P50.

A fix is left to try: confirm no group after a restore until every server is up or removed, as is done already when several members are empty. One silent server would then stop every file until an operator acts.
It would not help if the backup does not list K and L, and no server that is up has heard of them.

## Test

`one_old_or_empty_disk_does_not_bring_back_a_groups_stale_members`, in the tests of `node`.
`known_bug_m2_…` there shows what is left.

## Cost

**Waits for an operator:** after a restore, a group at 1+2 or 2+2 with one member down, or a wider group with fewer than m + 2 up, serves nothing until one returns or is removed with `--force`.
A group's descriptor has one more field.
