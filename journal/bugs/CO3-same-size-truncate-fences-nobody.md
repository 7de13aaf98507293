# CO3. A truncate to the present size fences nobody, on a mount in a container

Status: fixed

## How it showed

Independent testing of the core, by a model, at e16078b. A successor sized its checkpoint with `ftruncate`, wrote it and synced it. The old job then woke and overwrote it.

## Cause

A mount that cannot trace its caller makes no cut for such a truncate. Lapsed writers were fenced only on the way to a cut.

## Fix

`Handle::set_attributes_at_same_size` fences them too.

## Test

`a_truncate_that_keeps_the_size_and_makes_no_cut_fences_too` in `crates/node/tests/service/requeues.rs`.

## Cost

One more commit and a roll call for such a truncate. Not measured.
