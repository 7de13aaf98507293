# F1. A mount read the bytes beneath a lost write, if its clock and the leader's disagreed

Status: fixed

## How it showed

In a review of [A11](A11-saved-bytes-refused-after-a-loss.md)'s fix, and then staged. Another node wrote some bytes in a new epoch. This one overwrote them in its buffer, was cut off, and lost that write.
Its clock ran 10% fast, which the documents allow. It then read the other node's older bytes, where it must give `EIO`.

## Cause

The mount dates a lost write by its age, and the leader counts that back on its own clock. That allowed for a difference of only a hundredth. By reading, a leader that was suspended or frozen
with the other voters did the same at any rate, since its clock left that time out.

## First fix

- The leader never takes the date to be before the write's lease began to lapse. If the lease still stands, the date is now. That rests on the order of events at the leader, and on no clock's rate.
- So the age matters only for a write that was accepted after its lapse, by a machine that had been frozen with its clocks. For that it now allows a tenth, and the leader's clock counts suspends.

## What that left

The bytes beneath a lost write can still be read if this node is frozen with its clocks, accepts that write after its lapse, and the leader's clock then stands still too, with no change of leader, before it is asked.
The leader must lose more than half a second and a tenth of the write's age. Short freezes that add up will do.

No rule can both refuse that read and allow A11's. In A11's case the node accepts a write, is paused for 19 s, and another node overwrites. In this one it is frozen for those 19 s, accepts the write, and is paused for 19 s more while the
cluster is frozen. Every machine gets the same messages at the same readings of its clocks. Only a message that followed each buffered write would tell them apart, and a node that is cut off can send none.

So the choice is between the two bugs, and A11's fix was kept. A11 took one ordinary pause of one node to make saved bytes unreadable there for good. This takes two virtual machines that are frozen with their clocks, in this order, within one loss.
The loss is reported all the same, by every `fsync`, and the bytes that are read are those that every other node reads.

## Fix

The choice was reversed, because a refusal is better than a wrong answer. A loss is now dated by the moment at which the mount reports it: the leader names the groups' present epochs, and ends them
(`meta/src/cluster/losses.rs`). No clock takes part, and the leader's memory of past epochs and lapses is gone.

## Test

`the_bytes_beneath_a_lost_write_are_not_read_though_…`, in `node/tests/service/losses.rs`, was the expected failure. The two tests before it cover clocks that run at different rates.

## Cost

Bytes that another node overwrote while this one was away give `EIO` here until they are written again, or the file is emptied or deleted. That broke P11, so
[A11](A11-saved-bytes-refused-after-a-loss.md) now dates a loss by its lapse wherever the mount or the leader has a clock that is never frozen. The scene above needs both to freeze.
