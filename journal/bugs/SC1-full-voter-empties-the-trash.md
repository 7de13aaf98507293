# SC1. A full metadata disk emptied everyone's trash for nothing

Status: fixed

## Who found it

Independent testing of the trash, quotas and confined mounts, by a model, at e16078b.

## How it showed

Another program filled the metadata node's disk. One `touch` then cost all 40 trashed files, waited 60 s, and got `EIO`.

## Cause

A change that found no room evicted a share of the servers' file data every 10 s, until the trash was empty. Nothing asked whether that could give the voter any room. A storage server that had refused a write, the eviction in the background, and `fallocate` made the same mistake.

## Fix

Every eviction names what is short and by how much. An entry leaves only if it holds some of that, and the trash holds enough. A change waits for two evictions at most. `fallocate` evicts nothing. See [the design](../trash-eviction.md).

## Test

In `node/tests/service/trash.rs`: `a_new_name_that_the_trash_cannot_make_room_for_fails_and_takes_nothing`, `calls_on_full_servers_that_the_trash_cannot_relieve_fail_and_take_nothing`, `an_open_file_stays_in_the_trash_because_it_would_give_no_room` and `fallocate_counts_the_trash_as_room_and_only_the_writes_take_from_it`. The last replaces a test that demanded the eviction at the `fallocate`.

## Cost

Heartbeats and voters' reports are a few bytes longer. A refusal may read the whole trash first; not measured. Weights err low, so a call that the whole trash would only just have made room for gets `ENOSPC`.
