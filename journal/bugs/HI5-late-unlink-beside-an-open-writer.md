# HI5. A killed unlink or rename can land after a write through an open descriptor

Status: open

## How it showed

By reasoning while HI1 was fixed, and then in simulated time.

## Cause

The service hears nothing of a write through a descriptor that is open already. So a change to such a file's name or time is accepted only in its [turn](../late-names.md), which is half a second unless the call has missed earlier ones.
If the request is held up within its turn, or its commit is held up, its caller can die and the write can come in between.

## What would fix it

A bar on the storage servers, as for a truncate. It was not built, because a file must stay deletable while its servers are down or full.

## Test

`known_bug_hi5_…` in `crates/node/tests/service/late_names.rs`.
