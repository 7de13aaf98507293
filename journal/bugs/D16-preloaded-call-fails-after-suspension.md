# D16. A preloaded call failed after its process was suspended

Status: fixed

## How it showed

A job was stopped for longer than the deadline, and continued. The calls that were under way gave `EIO`, on a healthy cluster.

## Cause

The deadline's clock ran while the process was stopped, and fired on waking.

## Fix

The client counts a deadline in ticks of a second (`client/src/rpc/deadline.rs`), so a suspension of any length uses up one tick. That holds for a paused mount too.
On waking, a preloaded call renews its capability before it goes on (see C10).

## Test

`a_suspension_does_not_use_up_a_writes_deadline`.

## Cost

None.
