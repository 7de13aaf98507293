# O2: servers that start without their disks take over, and the real disks are erased

Status: fixed

## How it showed

Three servers of twelve rebooted in turn with a bad fstab. Health was ok after each. When the disks were mounted again, over half of the files were unreadable, and the disks freed their shards.

## Cause

Each empty directory took its predecessor's seats. Mounting the disks hid all three at once. A server freed every shard whose group did not name it, however degraded that group was.

## Fix

A newcomer at a known address is a stand-in until the old id is removed. A group seats one stand-in at most, and only one votes. The limit is one and not m, because a write that has just returned
survives one loss: with two stand-ins among its k + 1 holders, it would vanish with them. Other seats go to real spares at once.
A server frees a shard only when the service says so: if the group is whole, or if k members are whole and there is no other spare.
Once the real disk is back, `status` advises removing the stand-in only when that needs no force.

## Test

`servers_that_start_without_their_disks_in_turn_lose_nothing_that_is_written_meanwhile` and `a_server_that_comes_back_keeps_its_shard_until_the_group_is_whole` in `testing/sim/src/scenarios/removals.rs`.
`twelve_servers_heal_three_wipes_unaided_and_a_fourth_once_it_is_confirmed` in the same file.
`a_group_takes_a_second_stand_in_only_once_the_first_is_confirmed` and `force_is_not_advised_merely_to_take_a_stand_in_off_the_list` in `crates/meta/src/cluster/tests/groups.rs`.

## Cost

Now waiting for an operator's `server remove`: a second wiped server in a group with no real spare. On twelve servers at 8+2 that is the fourth whose loss nobody has confirmed. The group is degraded meanwhile.
A shard is freed a second or two later than before. Heartbeat replies have a new field.

A shard that its group no longer names is not read from, and no promise rests on it. A server that may have a needed fragment stays a former, and formers are read. It ceases to be one only when its successor
has all that it had, when the other members alone can survive a loss, or by a removal. So the shard is a surplus copy, kept for whoever must rescue data by hand after more losses than the code survives.
