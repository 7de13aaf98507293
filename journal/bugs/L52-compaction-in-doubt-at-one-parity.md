# L52. With one parity, a compaction can wait for an operator

Status: open

## How it showed

In one of some 200 simulated failures during overwrites, and then staged at 4+1. The power failed while a compaction's record had missed one member, and the compactor was destroyed.
The file could be read, but the cluster stayed degraded, and `status` named the lost server as awaited.

## Cause

k - 1 members hold the record, so it cannot be decoded. The one that lacks it has restarted, so its disk may be old. The silent server may then have the only mark, and the k-th fragment.
With two parities a second lacker rules the record out, or else k members hold it.

## Fix

One was built and undone. With one parity, a compaction was staged on every member before any could hold it, as a [write](A10-first-write-in-doubt.md) is. That ended the wait in the simulator.
But the model fails S6 at 2+1 once it stages compactions too (`stages=1`, with the exception for compactions taken out of the steps that stage and store). The trace has 26 steps, with one old disk.
With compactions not staged, the same bounds pass in all 20 million states.

With one parity the settler fills in any compaction that it can decode, because each holder refuses the records beneath it. A member that has only staged it refuses nothing. So an unfinished write
beneath it can be filled in and read, and then be hidden by a compaction that is decoded from staged fragments alone. That is a wrong answer, which is worse than the wait. It was not staged in the simulator.

Left to try, in the model first: a member gives up its staged compaction when it takes a record beneath it. To drop the record instead would be unsafe if the silent server returned with its mark.

## Test

`sim/src/compactions.rs` has `known_bug_l52_…`, which tries nine scenes since not every one ends in the wait, and the same scene at 2+2 and 4+2.

## Cost

None.
