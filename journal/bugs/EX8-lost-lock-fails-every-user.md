# EX8. One lost lock that nobody wanted fails every user

Status: fixed

## How it showed

Independent testing of the documented limits, by a model, at e16078b. A node was cut off for 25 s while a daemon held `flock` on its pid file. Other users' new processes then got `EIO` in their own directories.

## Cause

A lapse counted as a loss even if the lock never passed on.

## Fix

The service remembers the files that a lapsed lease had locked exclusively, until anybody is granted a lock on them. A client that returns first takes those locks back (`client/session/regain.rs`). The holder's own descriptor still gives `EIO`, as do changes that were made before the new lease.

The list was first in the leader's memory, so an election between the lapse and the return still lost the lock. It is now a table (`meta/src/namespace/unwanted_locks.rs`). We had feared a commit before each first grant, but only a listed file needs one.

## Test

`a_lost_lock_that_nobody_else_wanted_is_taken_again_and_stops_nobody` in `crates/node/tests/service/lapses.rs`, and the test after it.

## Cost

One more request and one more commit for a lapse with an exclusive lock, and a commit before the file's next grant. Not measured.
