# M12. After a restore, file ids were unique only by chance

Status: fixed

## How it showed

With two leaders forced to draw the same number, a new file showed a forgotten one's bytes.

## Cause

Ids counted from a random place. A first fix put four bits of the era on top. That left to chance the sixteenth restore, and any restore that no server's stamp revealed.

## Fix

The whole era is the top ten bits. Below that, a leader commits the reservation of a block, has most servers store a stamp that reveals it, and only then takes ids from it
(`meta/src/namespace/ids.rs`). A restored service that has the reservation avoids the block. One that lacks it must make its own first, meets one of those stamps, and begins an era.

With an even number of servers, two majorities share two, so one old disk changes nothing.

With 2s + 1 they can share only one, and that one's disk may be old. Always waiting for one more server was built, and stopped all creates while three of seven servers were cut off. But a disk can go back only while its
server is down. So the tables now note each restart, until a leader has heard from enough servers. A leader that finds such a note gives out no id until it has heard from s + 2 (`meta/src/cluster/rollback/restarts.rs`).

That first made a cluster that had shrunk to three servers wait for an operator, if it lost one and another restarted. One loss beside a restart must need none, so a leader never waits for the last server. There the service
cannot tell such a day from a restore behind an old disk, which [M6](M6-old-majority-serves-after-recover.md) lists.

The blocks' random places are still slack for two old or lost disks beside a restore by hand, which no promise covers, and for the cases that [M6](M6-old-majority-serves-after-recover.md) cannot tell.
The chance is then the number of files on both sides in 2^42.

## Test

`a_restored_leader_repeats_no_file_id_even_if_it_draws_the_same_number` in the tests of `meta`, and `a_restore_that_forgets_where_file_ids_came_from_is_noticed_before_it_gives_out_any` in those of `node`.
`one_old_disk_does_not_hide_from_a_bare_majority_where_file_ids_came_from` and the two tests after it have the restart, and `a_cluster_that_has_shrunk_to_three_servers_can_lose_one_beside_a_restart` the limit.

## Cost

A leader's first create, and one in every 524,288, waits for two more commits and for a sync on most servers. It waits for an operator if half of the servers with seats are gone, and `status` says so.
After a power cut, or a restart beside a change of leader, that leaves a bare majority of an odd number of servers (three of five, four of seven), or half of an even one, opens and creates wait until another returns or is removed, even once the rest have been rebuilt elsewhere.
Each restart of a server costs one more commit. Two new tables and three new commands.
