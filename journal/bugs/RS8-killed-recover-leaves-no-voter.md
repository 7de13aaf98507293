# RS8. A `recover` that is killed between its two renames leaves no voter

Status: fixed

Found by reading the code, by a model. It was listed as an untested corner at e7a6d55.

## How it showed

The node then started with no voter. A second `recover` would have deleted the new one, and not seen the old one, which had been moved aside. So it would have used an older backup.

## Cause

Nothing marked the new voter as whole, and the swap was not repeated.

## Fix

One rename, to `voter.ready`, commits the recovery. The node's start and the next `recover` both finish the swap.

## Test

`a_recovery_that_stops_while_it_swaps_the_voters_is_finished_when_its_node_starts`, in `cli/tests/cluster/recovery.rs`.

## Cost

None.
