# CN13. `run` undid an ignored `SIGPIPE`

Status: fixed

Found by independent testing of the connectors, by a model, at e16078b.

## How it showed

A job that was started with `SIGPIPE` ignored was killed by it.

## Cause

Rust restores the default action before an `exec`. It also opens `/dev/null` on standard descriptors that are closed.

## Fix

`run` notes both before `main`, and puts them back (`cli/src/run/inherited.rs`).

## Test

`a_program_starts_with_the_signals_and_descriptors_that_it_would_have_without_run`.

## Cost

None.
