# EX12. A slow network stops all changes to names

Status: fixed

## Who found it

Independent testing of the documented limits, by a model, at e16078b.

## How it shows

No message is lost, and no node fails. With random delays of up to 1 s, or a steady 650 ms each way, no `mkdir` ends in 100 s. At 400 ms, ten do. 6 of 6 runs.

## Cause

openraft uses the longest election time-out, 1.2 s, as its leader's lease (`consensus/src/instance.rs`). It refuses every write unless a majority has answered something that was sent within that time.
`consensus/src/leadership.rs` then ends the tenure after two round trips.

## Fix

| Option | Outcome |
|---|---|
| Raise the time-outs to between 3 and 5 s | Passed in a patched build. But every failover would take about 9 s instead of 2. |
| Restart Raft with longer time-outs when the network is slow | Not tried. A restarted voter must be vouched for again, which takes several more slow round trips. |
| Give Raft a long lease, and time elections ourselves | Adopted. |

Raft's lease is now 6 s. `election_timer.rs` ends a follower's lease, and stands for election, on the old schedule plus the round trips that it has measured. The limit on a tenure grows in the same way.

Two first versions failed their tests. One left out openraft's extra wait for a voter that has met a better log, and voters with old disks then kept the good one from winning.
The other forgot the slowest round trip all at once, and random delays then ended a tenure.

## Test

`a_slow_network_keeps_its_leader_and_replaces_a_lost_one` in `consensus/tests/voters`, and [`ex12.py`](../../testing/scenes/tests/ex12.py).
In the scene that first showed it, 6 and 8 calls of `mkdir` now end in 100 s, with no change of tenure.

## Cost

A failover is slower for up to 15 s after the network was slow. A round trip of over 3 s still counts as a cut, because some time-out must.
