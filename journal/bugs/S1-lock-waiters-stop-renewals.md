# S1. Lock waiters kept leases from being renewed

Status: fixed

## How it showed

Six nodes of 512 ranks waited for one `flock`, with no fault. Other users' leases lapsed, so they lost their locks, their buffered writes
and their unlinked files. The unlock that would have ended the wait did not arrive either.

## Cause

Two things together. Each waiter sent its node's whole claim on the file, which lists every waiter, so n waiters sent n² wishes. And the
leader's port kept each request charged to its budget of 16 MiB while it waited. Once that was spent it read nothing more.

## Fix

- A metadata request that has taken 100 ms is *parked*, and gives its room back (`meta/src/rpc.rs`). That holds for every small request,
  whatever it waits for, and for the four large ones that can wait. A connection with 65,536 parked requests is dropped, which ends the abandoned ones.
- A client has one claim for a file on its way at a time, which serves all who called before it (`Session::declare`). Where a file has several waiters,
  each then waits with a small `AwaitVerdict`. Parking alone would have left gigabytes of claims queued ahead of a renewal after an election.

## Test

`node/tests/service/waiters.rs`: 2,000 waiters on one file, and 18,000 on 60 files, wait through an election. Both fail without the fix.

## Cost

One new request on the wire. A lock call takes a second round trip if another call on that node is asking for a lock on the same file.
