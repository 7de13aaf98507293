# C1. A suspended node counted its lease by a clock that stood still

Status: fixed

## How it showed

A node with a lock or a buffer was suspended for longer than a lease. On waking it overwrote what the next holder had synced.

## Cause

The lease was timed by `CLOCK_MONOTONIC` alone. The fence did not help, because the write learnt the new epoch and tried again.

## Fix

Every test of the lease is in `client/src/session/validity.rs`, and needs `CLOCK_BOOTTIME` too. A write also needs the service's word in each new epoch (K2).

## Test

`lapses::a_suspended_node_buffers_no_more_writes_when_it_wakes`, and the two tests of a woken node beside it, in `crates/node/tests/service`. A simulated machine can now be suspended.

## Cost

None.
