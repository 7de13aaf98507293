# KE11. A fenced descriptor still sets attributes

Status: fixed

## How it showed

Independent testing of the kernel interface, by a model, at e16078b. A fenced job's `futimens`, `fchmod` and `fsetxattr` succeeded on its successor's file.

## Cause

The kernel names no descriptor in those requests, so the mount could not see the fence.

## Fix

That of [EX2](EX2-old-job-reopens-or-renames.md), which goes by the caller's session.

## Test

`an_old_job_can_change_nothing_that_its_successor_took_but_a_new_session_on_its_node_can` in `crates/node/tests/service/takeovers.rs`.

## Cost

None beyond that of EX2.
