# SC14. A rebuild that could not get room emptied the trash

Status: fixed

## Who found it

Independent testing of the trash, quotas and confined mounts, by a model, at e16078b.

## How it showed

Another program had filled the one spare server, and another server was down. 25 to 27 of 40 trashed files went within a minute, though the spare held none of them.

## Cause

The leader evicted one more step for as long as a seat lacked a successor with room, whatever that successor stored.

## Fix

The shortage is what a possible successor lacks for the seat. Entries leave only if their fragments on that server cover it. See [the design](../trash-eviction.md).

## Test

`a_rebuild_takes_nothing_from_the_trash_for_a_server_that_holds_none_of_it`, in `node/tests/service/trash.rs`.

## Cost

Room is made for one seat at a time, so a cramped rebuild may start later. Not measured.
