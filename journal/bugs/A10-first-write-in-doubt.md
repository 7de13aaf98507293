# A10. A first write in doubt waits for an operator, and then leaves neither its bytes nor nothing

Status: open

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

None yet. No answer of a reader mends it afterwards. Zeros are L6. A short read up to the range would be taken for the end of the file. A size that shrinks leaves the gap if later appends have followed.
So the doubt must not arise: every write would have to stage its fragments before any member holds it.

A trial did so, and `losses` then broke no promise with no operator, where it broke five if only overwrites were staged. It cost a small checkpoint about 30% (a debug build on a busy machine, four runs of each).
It is not finished. A killed process's buffer was dropped if its first round was under way (to fall back on one round then did not help), a test of shortening files on full disks failed, and the tests that need a write in doubt must make one in another way.

## Test

`known_bug_a10_…` in `sim/src/doubts.rs`. In `audit/runs`, `losses` meets it in most runs.

## Cost

None.
