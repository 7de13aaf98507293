# EX11. A truncate has no deadline

Status: open

## Who found it

Independent testing of the documented limits, by a model, at e16078b.

## How it shows

Half of the storage servers pause. An `open` with `O_TRUNC` that is under way waits out the whole outage, which was 13 deadlines. So do other opens of that file, behind the kernel's lock on the inode. 4 of 4 runs.

## Cause

`client/src/names/truncate.rs` asks for its bar for ever, and waits for the cut with no deadline.

## Proposed fix

One deadline for the whole call. A truncate that is committed may fail too, because its bar holds later writes back.

Bounding only the first wait was tried, and ended four of seven stuck opens. The rest was not reached.

## Test

`known_bug_ex11_…` plays [`ex11.py`](../../testing/scenes/tests/ex11.py).
