# L52. With one parity, a compaction can wait for an operator

Status: fixed. [L55](L55-former-keeps-a-staged-compaction.md) has since replaced the rule that a staged compaction is no source

## How it showed

In one of some 200 simulated failures during overwrites, and then staged at 4+1. The power failed while a compaction's record had missed one member, and the compactor was destroyed.
The file could be read, but the cluster stayed degraded, and `status` named the lost server as awaited.

## Cause

k - 1 members hold the record, so it cannot be decoded. The one that lacks it has restarted, so its disk may be old. The silent server may then have the only mark, and the k-th fragment.
With two parities a second lacker rules the record out, or else k members hold it.

## Fix

With one parity, every member stages its fragment of a compaction before any may hold it, so k fragments outlive one loss. To drop the record instead would be unsafe if the silent server returned with its mark.

A member that holds a compaction refuses the records beneath it, but one that has only staged it refuses nothing. So an unfinished write beneath can be filled in and read, and must not be hidden afterwards. Two attempts failed on that:

| attempt | what the model showed at 2+1 |
|---|---|
| The staged fragments are sources, as a write's are. This was landed, and undone. | S6 fails with one old disk. |
| Also, a member frees its staged compaction when it takes a record beneath it. | That passes with one old disk, but S5 and S6 fail once a seat changes hands too. The former and the old disk have freed nothing, and together they decode the compaction. |

So a staged compaction is **no source**: no member hands it out. A member still frees it when it takes a record beneath. The settler has the members *store* their staged fragments, and only if k members that answer
in its epoch have one of their own, staged or held. One of them must hold it, and so refuses what lies beneath from then on. The rest is an ordinary fill. With one parity, a write can be read only once every member has taken it. After that, one old disk at most has the compaction, and k is at least two.

## Test

`sim/src/scenarios/compactions.rs` has that scene at three codes with one parity and two with two, and one in which any members miss the record, a write goes above it, and any member is lost. Both tests of one parity fail if compactions are not staged.
In the model, `aside-*` pass, with an old disk and a change of hands too, and each of three weaker rules fails. Two changes of hands are covered by random walks only.

## Cost

With one parity, a compaction takes one more round and one more sync, and each record that is stored takes one more search of a small table. `Poll` has a new meaning for compactions, and no new field.
