# EX11. A truncate has no deadline

Status: fixed

## Who found it

Independent testing of the documented limits, by a model, at e16078b.

## How it shows

Half of the storage servers pause. An `open` with `O_TRUNC` that is under way waits out the whole outage, which was 13 deadlines. So do other opens of that file, behind the kernel's lock on the inode. 4 of 4 runs.

## Cause

`client/src/names/truncate.rs` asks for its bar for ever, and waits for the cut with no deadline.

## Fix

The wait for the bar and the wait for the cut each end at the deadline, with a few seconds more for a dead truncater's bar. A truncate that is committed may fail too, as it does when its process is killed: its bar holds later writes back.

Opens that queued behind it on the same file still failed one after another, and carrying their wait over, as for [EX15](EX15-queued-opens-outlast-their-deadline.md), was tried twice in vain.
The kernel's stacks showed why. Before a resize the mount has the kernel refresh the size, by a `stat` of its own, and each truncate waited a whole deadline for that with the inode's lock held. It now waits only for what is left of its own.

A truncate's wait for a fence had no deadline either. It now has that of any wait for a lapse.
Independent testing of the record against the promises then found that a slow network stretched the wait for a bar, because its round trips were not counted, and each missed bar began the count again. Both count now.

## Test

`as_root_a_truncate_ends_by_its_deadline` plays [`ex11.py`](../../testing/scenes/tests/ex11.py). The fence and the slow network have a test each in `crates/node/tests/service/opens.rs`.

## Cost

A truncate can give `EIO` and still take effect.
