# FF3. A copy never ends under a fast timer

Status: open

Found by independent testing of the fixes to the mount, by a model, at 453686d. `7b02332` has it too.

## How it showed

A program had a timer of 100 Hz with `SA_RESTART`, and the servers were 6 ms away. It copied 1,000 bytes to an unaligned offset of a file that was open with `O_RDWR`. The call had not returned after 20 s. Without `SA_RESTART` it gave `EINTR`.

## Cause

By reading: the mount leaves such a copy to the kernel's splice, after a round trip or more. The splice then finds a signal pending, and starts the call again with nothing copied.

## What was tried

Nothing. The mount would have to copy some bytes in the request itself, which it avoids because the kernel drops the target's whole pages afterwards.

## Test

[`ff3.py`](../../testing/scenes/tests/ff3.py), played by `known_bug_ff3_…`.
