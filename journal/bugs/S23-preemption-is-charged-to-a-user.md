# S23. A user was charged for the time that other processes took from a server

Status: fixed

## How it showed

On a crowded machine, two users who asked a server for the same work were served 7 to 1, either way round, and a test failed about one time in four. No answer was wrong.

## Cause

A step is timed by the clock. If the server was preempted in the middle of one, that counted as a long step, and its user then rested for up to half a second while the other went on.

## Fix

A long step in which the thread was preempted, and never waited of its own accord, is charged by its processor time (`host/src/stopwatch.rs`). One that waited for a disk is still charged in full.

## Test

`a_user_with_many_connections_gets_no_more_of_a_server_than_a_user_with_one` in `crates/cli/tests/cluster`, which shows it only under load.
`a_user_is_not_charged_for_the_time_in_which_the_server_was_preempted`, in `store/src/qos/shares.rs`, gives a step's only processor to another thread, and fails without the fix.

## Cost

One more system call for each step of a user's request.
