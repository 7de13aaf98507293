# A10. A first write in doubt waits for an operator, and then leaves neither its bytes nor nothing

Status: fixed

## How it showed

A client died in an append or in a write to a new range, one server was lost for good, and another member restarted. The promise check, with no operator, then found that health never returned (P21),
that a file which the dead client had been buffering could not be opened though it had saved bytes (P1), and that a lock which it had held on another file never passed on (P18).

After `server remove --force` those end. But if anyone had opened the file meanwhile, it keeps the write's length, and that range gives `EIO` until it is written again or cut off.
So the file cannot be read to its end, and `fsck` never comes clean. The promise is that a failed write leaves its bytes or nothing (P12).

## Cause

As for [L4](L4-one-loss-blocks-saved-bytes.md): k - 1 survivors hold the record, which can be neither decoded nor ruled out. At `f579b4d` an empty directory at the lost server's address ended the wait, which was
[O1](O1-empty-directory-beside-an-old-disk.md), and the range read as zeros, which was [L6](L6-failed-write-leaves-zeros.md). Both fixes are right, and each turned a wrong answer into this wait or this error.

The promise check did not show it, because its operator removed the server and P21 was then counted as held.

## Fix

No answer of a reader mends it afterwards. Zeros are L6. A short read up to the range would be taken for the end of the file. A size that shrinks leaves the gap if later appends have followed.
So the doubt must not arise: **every write that carries bytes is staged on k + 1 members before any may hold it**, as L4 did for overwrites. The one-round write to a vacant range is deleted.

That write was also how a buffer landed once its process had gone ([L3](L3-dead-write-replaces-later-one.md)). Such a buffer is now staged like any other, and its record is sent only if no member of that quorum knew
another record or intent in its range. Every other writer's first quorum meets that one in a member that had the buffer's intent first, so it goes above. An intent that is sent again is no rival to itself,
unless it has taken another's place. This also works at 1+2, where such buffers were all lost.

A write can still be in doubt if a second disk is lost or old, and in the case that is left of L4. So `Unwritten`, the awaited server and `server remove --force` stay. For 1+2, see [A12](A12-three-copies-wait-after-one-loss.md).

## Test

In `sim/src/scenarios/overwrites.rs`: `a_first_write_that_a_loss_and_a_power_cut_interrupt_leaves_its_bytes_or_nothing`, and `a_power_cut_at_any_moment_of_a_stream_of_first_writes_needs_no_operator`.
In `node/tests/service/dead_writers.rs`: `a_buffer_that_its_process_left_behind_…`. In the model, `staged-*` and `dead-buffer-*` pass, and each of three weaker rules for buffers fails S8.
The two in the simulator fail if members keep no staged fragment of a write to a vacant range.
In a storm, the simulator's operator no longer forces a removal unless k = 1. The tests that need a write in doubt now add an old disk.

## Cost

Every write takes two round trips, and waits for the disks in each. A small checkpoint on 12 servers lost about 30% (594 to 409 MiB/s: the medians of four runs of a trial, a debug build on a busy machine).
With [E6](E6-rot-in-the-last-batch.md)'s second sync, a checkpoint on 64 servers of an idle machine went from 1,468 MiB/s at `ed20ee9` to 945 at `a364f70`.
At first, a member that missed the first quorum was sent its fragment twice ([A13](A13-slowest-member-is-sent-its-fragment-twice.md)). No fragment is stored twice, unless the write has to go above a higher version.
Two write modes have left the wire.
