# EX8. One lost lock that nobody wanted fails every user

Status: fixed

## How it showed

Independent testing of the documented limits, by a model, at e16078b. A node was cut off for 25 s while a daemon held `flock` on its pid file. Other users' new processes then got `EIO` in their own directories.

## Cause

A lapse counted as a loss even if the lock never passed on.

## Fix

The leader remembers the files that a lapsed lease had locked exclusively, until anybody asks to lock them. A client that returns first takes those locks back (`client/session/regain.rs`). The holder's own descriptor still gives `EIO`, as do changes that were made before the new lease.

The list is in the leader's memory. After an election between the lapse and the return, the lock counts as lost, as before. A stored list would need a commit before each first grant.

## Test

`a_lost_lock_that_nobody_else_wanted_is_taken_again_and_stops_nobody` in `crates/node/tests/service/lapses.rs`.

## Cost

One more request after a lapse with an exclusive lock. Not measured.
