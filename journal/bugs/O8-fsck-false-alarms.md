# O8. fsck called sound files lost or out of reach

Status: fixed

## How it showed

Beside a busy job, a rolling restart, or a move of seats.

## Cause

One failed or slow call made a server silent for the rest of the run. And a lookup that was refused, because the epoch had changed, was taken for proof that a record was lost.

## Fix

A slow call waits for as long as its server answers a cheap one, and a silent server is hailed again after 2 s (`fsck/src/members.rs`). A member's list of chunks is resumed after a restart. Lookups follow new
epochs at once. A record is lost only if a lookup finds it live in the epoch in which its fragments were sought. Later looks come after pauses, with fresh descriptors.

## Test

`sim/src/scenarios/checking.rs`: `fsck_finds_no_problem_while_the_servers_restart_one_by_one`, `fsck_calls_no_record_lost_that_was_overwritten_while_its_group_changed_epoch`. For a busy server,
`fsck_waits_for_servers_that_are_only_slow_to_read`.

## Cost

Beside a job, fsck waits for its turn however long that takes.
