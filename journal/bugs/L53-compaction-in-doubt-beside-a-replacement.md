# L53. Beside a replacement, a compaction can wait for an operator at two parities too

Status: open, not tried

## How it showed

In one of 80 bent storms, at 2+2, and also at `32bb042`. A compactor was destroyed while its record had missed one member. That member restarted, and one of the two surviving holders was away for long enough
to be replaced. The file could be read, but the cluster stayed degraded, and `status` named the lost server as awaited.

## Cause

One member that has restarted lacks the record, which is too few to rule it out. It can be decoded, from its one holder and the fragment that the successor has copied. But while a member is waiting,
a compaction is filled in only if m members hold it, or if nobody else lacks it (`may_fill_compaction`). A copied fragment does not make a holder. Without that rule a compaction can hide a write that has been read (`without-waiting-fills-not`).

## Fix

None. [L52](L52-compaction-in-doubt-at-one-parity.md)'s fix does not apply, since fragments are not what is missing.

## Test

`known_bug_l53_…` in `sim/src/compactions.rs`.

## Cost

None.
