# WA4. An election can outlast a deadline of a few seconds

Status: open

Found by [the promise check](../promise-check.md#after-the-fixes-to-mappings-restores-and-elections), at 9b5a378, in the run `failed`.

## How it shows

The metadata node and one storage server were killed, and a mount with a deadline of 3 s listed a directory. It got `EIO`. The voters' logs show a new leader 0.3 s later. One dead node should cause no error.

## Cause

A voter stands 1.9 to 2.4 s after it last heard its leader. A split vote adds about a second, and a meeting with a better log 2.4 s.
A change gets [at least 7.9 s](M81-two-leaders-outlast-a-short-deadline.md), whatever the deadline. A lookup, a listing or a `stat` gets only the deadline.

## Why it stays

Those could be given the same least time. But a client cannot tell an election from a lost quorum, since in both every voter says that it does not lead. So `--deadline 3s` would mean 8 s for every call by path, in any outage.
That was not built. The default of five minutes is not affected.

## Test

`known_bug_wa4_…` plays [`wa4.py`](../../testing/scenes/tests/wa4.py).

**Second reading, by a model.** Not agreed. The fix is known, changes already have it, and its only cost is a later error under a deadline below 8 s.
