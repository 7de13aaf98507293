# Q2. The only spare can be drained while a lost server's seats need it

Status: open

## How it showed

In seed 64000341 at `00c8e18`, at 2+3 on five servers. One started without its disk, and the stand-in took its seats. The real server came back with none, and its drain was accepted before it had been given them back.
Nobody else could take the dead stand-in's seats, so the cluster stayed degraded. `status` asked for a spare failure domain, and did not mention the drain. No answer was wrong, and no data was lost.

## Cause

`retire::decide` looks for a spare only in the groups where the leaver has a seat. So a server with no seats passes, even if a group with a dead member has no other place to go.

The simulator had a part in it too. It cancels each of its drains after a while, if a daemon still runs at the address that `status` gave. Here it had picked the server while that was displaced and listed
with no address, so it never cancelled. It should go by the server's id.

## Fix

None was tried. A drain could be refused with `NoSpare` if it would leave any group with a silent member and no domain to rebuild it in. A member can also die after the drain, so `status` should name
a drained server that would do, and advise `stripeline server drain --cancel`.

## Test

`known_bug_q2_…` in `sim/src/removals.rs`, with a server that is destroyed and a new one that is drained within the grace period. It also shows that cancelling the drain heals the cluster.
