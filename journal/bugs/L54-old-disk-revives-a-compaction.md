# L54. An old disk can bring back a compaction that hides a write

Status: fixed

## How it showed

First in the model, once its walks began at 1+2 and 2+2 with a compaction on its way above a former's write. It was then staged in the simulator.

| step | at 1+2 |
|---|---|
| 1 | C and D store the compaction. The settler drops it, but C misses that. |
| 2 | B and D are given the failed write beneath it, which is then read. |
| 3 | D goes back to a disk that holds the compaction. B restarts, and inherits its header. |
| 4 | All know the compaction and two hold it, so it is filled in. Reads give the bytes from before the write. |

## Cause

A compaction was filled in if m members held it, since they leave too few to complete a write beneath it. That overlooks that one of them may have an old disk. If k > m, a fill needs more holders anyway.

## Fix

A fill beneath a floor raises that floor, which members pass on and inherit. Polls now report it, and if k <= m no compaction beneath a higher floor is filled in. A fill brings the floor with it, for a new member may not have it yet.

Such a compaction is dropped if all n have answered with no mark, and no seat has a former. A first version let it go beside formers for which nobody was waiting. That fails S5 in the model, because a successor that has lost its own disk
does not wait, and can still read a mark in its former's book.

## Test

`a_compaction_that_an_old_disk_brings_back_…` in `sim/src/scenarios/compactions.rs` stages the scene at 1+2, with the write brought back by an earlier old disk. Without the fix, a second read loses bytes that the first had.
Its namesake in `store/src/workers/decide.rs` has the settler's verdicts, at 2+2 too. In the model, `walks-raised-*` pass and `without-raised-floor` fails.

## Cost

`Polled` and `Fill` each have a new field. If k <= m, such a compaction keeps its group degraded until the formers are let go. Reads and writes go on.

## A later finding

A new compaction raises the floor too. At 1+2 a successor began one in the 2.2 s in which it takes no change, so it lacked its own record, and raised the floor again at its next pass. Its seat then moved. The compaction
could not be dropped beside a former, and the former was kept for the compaction, so the group stayed degraded. `an_old_disk_loses_no_write_while_a_server_that_is_only_out_of_reach_is_replaced` showed that once its timing had shifted.
A member now begins no compaction while it would refuse the record. One that misses its own record for another reason, just before a seat moves, still causes that wait: see [W2](W2-compaction-and-former-wait-for-each-other.md).

## Not checked

The exhaustive `compaction-old-move-1+2` was not run to its end with these rules. The walks also pass without `fillBringsFloor`, which is kept as margin.
