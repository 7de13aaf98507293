# L52. With one parity, a compaction can wait for an operator

Status: fixed

## How it showed

In one of some 200 simulated failures during overwrites, and then staged at 4+1. The power failed while a compaction's record had missed one member, and the compactor was destroyed.
The file could be read, but the cluster stayed degraded, and `status` named the lost server as awaited.

## Cause

k - 1 members hold the record, so it cannot be decoded. The one that lacks it has restarted, so its disk may be old. The silent server may then have the only mark, and the k-th fragment.
With two parities a second lacker rules the record out, or else k members hold it.

## Fix

With one parity a compaction is staged on every member before any may hold it, as a [write](A10-first-write-in-doubt.md) is. So k fragments outlive one loss, and the settler fills the record in.
Its rules are as they were. To drop the record would be unsafe if the silent server returned with its mark.

## Test

`sim/src/compactions.rs` has that scene at three codes with one parity and two with two, and one in which any members miss the record and any is lost. The model does not stage compactions.

## Cost

With one parity, a compaction takes one more round and one more sync.
