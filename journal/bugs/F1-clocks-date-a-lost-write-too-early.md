# F1. A mount read the bytes beneath a lost write, if its clock and the leader's disagreed

Status: fixed

## How it showed

In a review of [A11](A11-saved-bytes-refused-after-a-loss.md)'s fix, and then staged. Another node wrote some bytes in a new epoch. This one overwrote them in its buffer, was cut off, and lost that write.
Its clock ran 10% fast, which the documents allow. It then read the other node's older bytes, where it must give `EIO`.

## Cause

The mount dates a lost write by its age, and the leader counts that back on its own clock. That allowed for a difference of only a hundredth. By reading, a leader that was suspended or frozen
with the other voters did the same at any rate, since its clock left that time out.

## Fix

- The leader never takes the date to be before the write's lease began to lapse. If the lease still stands, the date is now. That rests on the order of events at the leader, and on no clock's rate.
- So the age matters only for a write that was accepted after its lapse, by a machine that had been frozen with its clocks. For that it now allows a tenth, and the leader's clock counts suspends.

One assumption is left: the leader's clock does not stand still between such a write and the question about it, unless the leader changes. That takes two frozen virtual machines, one after the other.
Both see exactly what they would if the write had come before the first freeze, so to do without the assumption is to undo A11's fix. It was not staged.

## Test

`an_earlier_write_is_not_read_in_place_of_a_lost_one_…` and `what_was_written_during_a_freeze_is_not_read_…`, in `node/tests/service/losses.rs`. Each returns the older bytes without its part of the fix.

## Cost

`PastEpochs` names the lease, and the leader remembers its last 4,096 lapses. A mount that stays away for more than about three minutes dates its loss after the fence, where it took half an hour. It then
refuses what another node wrote in that time, as it did before A11's fix.
