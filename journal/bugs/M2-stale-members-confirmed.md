# M2. After a restore, empty or old disks confirmed stale members

Status: fixed

## How it showed

A 2+2 group was A, B, C and D in the backup, and A, B, K and L when a file was overwritten. After the restore, C, D and an empty or old A served the old bytes, and became the group for good.
After the first fix they still did if both A and B had old disks, while K and L were silent.

## Cause

A read quorum of the listed members confirmed a group, and it shares only one member with those who know of a change. An empty directory counted as a member that had spoken. And members served before any confirmation.

## Fix

Confirmation takes two more than a read quorum, of which at most one may be empty. Those share three members with the fence quorum that knew of the first change, so two old disks cannot hide it.
A member that an operator has removed counts. If several are empty, every other server must be up or removed.

Narrow groups have too few members for that. But a change that has had any effect is on the disks of k + 1 servers: those that took a write, or a fence quorum and the successor.
So one member fewer is enough if the cluster's silent servers and two old disks come to k at most, or if no server is silent. One server that has come back empty is taken for one of the two disks.

A server that joined after the backup is known only from the others' testaments. It used to be forgotten once names were served. It now counts as silent until every group is confirmed.
`status` names the servers that a group waits for, and shows them as awaited. One that is removed stays on the list until every group is confirmed.
At first it left at once, so the testament of the next server to register brought it back, and the groups waited for it again.

The descriptor says `unconfirmed` until then, and members refuse every call in such a group (`Seats::confirmed_member`).

A server used to join once half of those with seats had stored its name. In a cluster of four or fewer that is two, and two old disks erased it. This entry said that no rule could help, but the join can wait:
it now takes three servers as well as half. `a_server_joins_only_once_three_have_stored_its_name_…`, in the tests of `node`, has the scene. A cluster of three with one server down takes in no other until that one is removed.

An old disk is also noticed by its own [anchor](../anchors.md), with no word from any other node.

## Test

`one_old_or_empty_disk_does_not_bring_back_a_groups_stale_members`, `two_old_disks_do_not_bring_back_a_groups_stale_members` and
`a_restored_service_waits_for_servers_that_joined_after_its_copy_was_made`, in the tests of `node`. `after_a_restore_a_group_waits_only_while_…` in `meta` has the numbers for each code.
`a_server_that_is_removed_after_a_restore_is_not_awaited_again` and `the_default_code_on_twelve_servers_is_restored_…`, in `node`, have servers that joined after the backup and died.

## Cost

**Waits for an operator:** after a restore, a group at 1+2, 2+1 or 2+2 serves nothing while any server of the cluster is silent, until that returns or is removed with `--force`. A wider group waits with fewer than m + 2 members up,
and with exactly m + 2 if more than k - 2 servers are silent. So 3+2 goes on beside one dead server, and 4+2 and 8+2 beside two.
A group's descriptor has one more field.
