# TO9. `status` says "degraded" while no group serves

Status: fixed

Found by independent testing of the operator's tools, by a model, at e16078b.

## How it showed

After a restore at 2+2 with one server down, reads failed. Health was degraded, with no unavailable group.

## Cause

A group's health ignored that it was unconfirmed, in which state its members serve nothing.

## Fix

An unconfirmed group is unavailable.

## Test

`groups_that_serve_nothing_after_a_restore_are_unavailable_and_fail_the_check`, in `node/tests/service/checks.rs`.

## Cost

None.
