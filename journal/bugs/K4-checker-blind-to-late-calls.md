# K4. The checker let a failed call take effect at any later time

Status: fixed

## How it showed

It did not, which is the fault. L1, L2 and L3 lose fsynced data, and 100,000 seeds passed.

## Cause

The checker gave a failed call no end, so no later change was ordered after it. And the simulator killed callers only under a lock, or
together with their client.

## Fix

A write, truncate or `fallocate` that failed, or whose process was killed, ends at the failure or the reaping, and precedes every change that
begins later. Reads do not bound it: it may still show late where nothing has changed since. A call that never returned, and whose
process nobody saw die, still has no end.

About half of the drawn plans now kill the callers of 5% or 30% of changes, up to 2 s into the call (`sim/src/workload/kills.rs`). In half of those kills
the client goes on with the call for up to 5 s, as a mount does for an asynchronous write. In staged scenarios, dropping a call counts as a kill.

## Test

Nine hand-made histories in `checker/tests/verdicts.rs`, and a reference file system with this flaw in `reference.rs`. With this change alone,
6 of the seeds 0 to 299 failed: 26 by a killed write, and 39, 124, 131, 175 and 214 by a killed truncate.

## Cost

None to the product. Every seed draws another run than before.
