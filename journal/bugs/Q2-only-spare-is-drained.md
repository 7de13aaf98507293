# Q2. The only spare can be drained while a lost server's seats need it

Status: fixed

## How it showed

In seed 64000341 at `00c8e18`, at 2+3 on five servers. One started without its disk, and the stand-in took its seats. The real server came back with none, and its drain was accepted before it had been given them back.
Nobody else could take the dead stand-in's seats, so the cluster stayed degraded. `status` asked for a spare failure domain, and did not mention the drain. No answer was wrong, and no data was lost.

## Cause

`retire::decide` looks for a spare only in the groups where the leaver has a seat. So a server with no seats passes, even if a group with a dead member has no other place to go.

The simulator had a part in it too. It cancels each of its drains after a while, if a daemon still runs at the address that `status` gave. Here it had picked the server while that was displaced and listed
with no address, so it never cancelled. It should go by the server's id.

## Fix

A drain is refused with `NoSpare` if some group has a member that is down, and too few failure domains to rebuild it in without the leaver (`retire::needs_as_spare`). A member can also die after the drain.
By the same rule, `status` then names the drained server, and advises `stripeline server drain --cancel`.

The simulator now cancels each drain by the server's id, and keeps trying while that server's machine exists.

## Test

`the_only_spare_is_not_drained_while_a_member_is_lost` and `status_names_a_drained_server_that_could_take_a_lost_ones_place`, in `sim/src/scenarios/removals.rs`.

## Cost

On a cluster with one spare domain, a drain can be refused while another server is only restarting.
