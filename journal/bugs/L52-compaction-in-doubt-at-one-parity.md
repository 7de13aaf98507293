# L52. With one parity, a compaction can wait for an operator

Status: open

## How it showed

In one of some 200 simulated failures during overwrites, and then staged at 4+1. The power failed while a compaction's record had missed one member, and the compactor was destroyed.
The file could be read, but the cluster stayed degraded, and `status` named the lost server as awaited.

## Cause

k - 1 members hold the record, so it cannot be decoded. The one that lacks it has restarted, so its disk may be old. The silent server may then have the only mark, and the k-th fragment.
With two parities a second lacker rules the record out, or else k members hold it.

## Fix

None was tried. To drop the record would be unsafe if that server returned with its mark. A compaction could be staged, as an [overwrite](L4-one-loss-blocks-saved-bytes.md) is.

## Test

`sim/src/compactions.rs` has `known_bug_l52_…`, and the same scene at 2+2 and 4+2.

## Cost

None.
