# L2. A truncate that had returned EIO committed later, and erased fsynced writes

Status: fixed

## How it showed

With slow voters or a stalled link, `ftruncate` failed at its deadline. Another node then wrote and fsynced, and the file became empty.

## Cause

As in [L1](L1-killed-truncate-lands-late.md). The client only stopped waiting, and the leader finished the commit.

## Fix

L1's. A call that fails before its bar is complete has sent no truncate. One that fails later leaves a bar that every later write waits for.

## Test

`a_truncate_that_failed_at_its_deadline_erases_no_later_write`, in `node/tests/service/late_truncates.rs`.

## Cost

L1's.
