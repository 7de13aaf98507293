# HI3. A running program's code changes under it after a lapse

Status: fixed

## How it showed

Independent testing of histories under faults, by a model, at e16078b. A node was cut off for 24 s, and a program's file was written. One process then computed with the new build's constants, with no error.

## Cause

A lapse ended the program's hold, and nobody asked afterwards whether the file had changed. A start also ignored writers that had lapsed.

## Fix

A start fences lapsed writers. It also notes the file's size and last write. Unless its lease surely stands, the mount compares those after reading any page, and fails the fault if they differ (`client/session/programs.rs`). That asks only the storage servers, so programs run on through an outage of the service.

A writer that a restore has forgotten is not fenced by a start.

## Test

`a_programs_start_fences_a_writer_that_has_lapsed` and the test after it, in `crates/node/tests/service/lapses.rs`.

## Cost

A size query for a program's first start on a node, and for each of its faults on a mount that distrusts its clock or has lapsed. Not measured.
