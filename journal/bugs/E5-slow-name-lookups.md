# E5. Slow lookups of a dead node's name stopped the metadata service, and then writes

Status: fixed

## How it showed

One node was dead, and the name servers timed out for its name. Every `mkdir` failed with `EIO`.

## Cause

Lookups ran in the pool that also commits to the disks. Each link began one every second, and none can be cancelled, so they took every thread.

## Fix

A lookup has a thread of its own, and all who want that name meanwhile share it (`host/src/resolver.rs`). Numeric addresses need none.

## Test

`lookups_that_hang_hold_up_no_disk_job_and_no_other_name` in `host/src/real.rs`. It hangs if lookups run in the pool.

## Cost

One short-lived thread for each lookup.
