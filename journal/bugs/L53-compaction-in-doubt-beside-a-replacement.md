# L53. Beside a replacement, a compaction can wait for an operator at two parities too

Status: fixed

## How it showed

In one of 80 bent storms, at 2+2, and also at `32bb042`. A compactor was destroyed while its record had missed one member. That member restarted, and one of the two surviving holders was away for long enough
to be replaced. The file could be read, but the cluster stayed degraded, and `status` named the lost server as awaited.

## Cause

One member that has restarted lacks the record, which is too few to rule it out. It can be decoded, from its one holder and the fragment that the successor has copied. But while a member is waiting,
a compaction is filled in only if m members hold it, or if nobody else lacks it (`may_fill_compaction`). A copied fragment does not make a holder. Without that rule a compaction can hide a write that has been read (`without-waiting-fills-not`).

## Fix

A successor that has copied the fragment counts as a holder for that rule, if it no longer waits for its formers and nobody knows of a floor above the compaction. A write that is filled in beneath raises that floor
(see [L54](L54-old-disk-revives-a-compaction.md)), and the successor has read its formers' books. So its seat has taken no such write, and it refuses them from then on.

A holder that stays away is a second silent server, and the compaction still waits for it.

## Test

`a_compaction_is_decided_though_its_compactor_is_lost_and_a_holder_is_replaced` in `sim/src/scenarios/compactions.rs`, which was this bug's expected failure. In the model, `walks-raised-*` check that the rule is safe.

## Cost

None.
