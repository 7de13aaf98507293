# CK1. A leader that was cut off from half of the voters stopped all names

Status: fixed

Found by the simulator's lasting faults (`--lasting`), at 08d8f3b4.

## How it showed

The leader of six voters lost its routes to three of them. The other five could all reach one another, but elected nobody for as long as the cut lasted.

## Cause

The leader's tenure ended, but its Raft heartbeats went on. A voter that hears a leader refuses to vote. So neither the leader with its two followers nor the other three had a majority.

## Fix

A leader that cannot begin a tenure pauses its heartbeats and its replication by turns (`consensus/src/make_way.rs`). It must also resume them, because its log may be the only one that can win.
The turns grow with the network's round trip, and a leader that a majority still answers does not pause.

## Test

`a_leader_that_is_cut_off_from_half_of_the_voters_…` in `consensus/tests/voters`, and `every_call_succeeds_while_the_leader_is_cut_off_…` in `testing/sim/src/lasting.rs`.
On real processes it is the fault `leader-half`, in the promise check's run `network`.

## Cost

Names still pause during such a cut, for under 20 s in the test. A majority that returns during a pause must elect a leader, or wait up to 4.4 s for this one.
