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

## What cannot be done

A service that creates files while s of 2s + 1 servers are silent has told only s + 1. A restored service can hear from s + 1 of which only one was told, and that one's disk may be old.
It then sees exactly what it would have seen had nothing been forgotten. Waiting for one more server was built: it stopped all creates while three of seven servers were cut off, which two
staged tests forbid. So that case, with a bare majority on both sides, is left to the blocks' random places. So are the cases that [M6](M6-old-majority-serves-after-recover.md) cannot tell.
The chance is then the number of files on both sides in 2^42.

## Test

`a_restored_leader_repeats_no_file_id_even_if_it_draws_the_same_number` in the tests of `meta`, and `a_restore_that_forgets_where_file_ids_came_from_is_noticed_before_it_gives_out_any` in those of `node`.

## Cost

A leader's first create, and one in every 524,288, waits for two more commits and for a sync on most servers. It waits for an operator if half of the servers with seats are gone, and `status` says so.
One new table and two new commands.
