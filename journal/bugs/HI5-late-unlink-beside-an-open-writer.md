# HI5. A killed unlink or rename can land after a write through an open descriptor

Status: fixed

## How it showed

By reasoning while HI1 was fixed, and then in simulated time.

## Cause

The service hears nothing of a write through a descriptor that is open already. So a change to such a file's name or time is accepted only in its [turn](../late-names.md), which is half a second unless the call has missed earlier ones.
If the request is held up within its turn, or its commit is held up, its caller can die and the write can come in between.

## Fix

The second attempt shows that its caller lived after the turn began. So the change may count as made at that moment, and the later write as one to a file that had lost its name. What was wrong is that others could see the name in between.

An unlink or rename of a file that has a writer now recalls the caches before its turn begins. Lookups, listings and opens of what it alters wait for its outcome. A new `mtime` is ordered at the start of its turn, so a later write replaces it.

## Test

`a_second_attempt_that_is_held_up_briefly_undoes_no_write` in `crates/node/tests/service/late_names.rs`, and the test after it. `successors-without-hiding` in the model has the bug.

## Cost

Such a lookup waits for a round trip and two commits, or for the whole turn if the caller has died. Not measured.
