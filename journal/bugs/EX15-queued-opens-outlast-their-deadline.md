# EX15. Opens that queue in one directory fail only after many deadlines

Status: open

## Who found it

Independent testing of the documented limits, by a model, at e16078b.

## How it shows

Processes keep creating files in one directory, and the cluster stalls. At a deadline of 3 s, the last fails after 22 s on a default mount. On a mount in a container they end after 3, 8, 14, 20 and 26 s, and so on. 6 of 6 runs.

## Cause

[U1](U1-queued-calls-outlast-the-deadline.md)'s fix credits a call with its wait in the kernel, for which it must see the caller's thread (`fuse/src/limits/kernel_queues.rs`). By reading, a thread that it sees also loses its credit after five sleeps.

## Proposed fix

Measure the outage instead of the caller. Once a directory's or a file's requests have made no progress for a deadline, each new one gets only a short try, until one succeeds. A call that begins late in a long outage would then fail quickly.

It was not reached, so nothing has been tried.

## Test

`known_bug_ex15_…` plays [`ex15.py`](../../testing/scenes/tests/ex15.py).
