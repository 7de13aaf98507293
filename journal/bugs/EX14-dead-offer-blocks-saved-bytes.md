# EX14. Synced bytes under a dead writer's overwrite cannot be read beside silent servers

Status: open

## Who found it

Independent testing of the documented limits, by a model, at e16078b.

## How it shows

A writer dies when its overwrite has reached k - 1 members. Two others stop at 4+2, or three at 5+4. The synced bytes beneath give `EIO` even after those seats are replaced, though their neighbours can be read. 6 of 6 runs.
One silent server is not enough. This is what [X11](X11-offer-waits-for-two-silent-members.md#what-no-rule-of-the-settler-can-decide) left.

## Cause

An offer is visible before it can be decoded, and one that was completed on the silent members looks the same (`is_outvoted` in `protocol/src/quorum.rs`). X11 shows that the settler cannot decide it, but the writer has a choice.

## Proposed fix

Offer only into vacant ranges. Stage every overwrite on all members that answer, before its second round. Overwrites would then always take two rounds.

It was not reached, so nothing has been tried.

## Test

`known_bug_ex14_…` plays [`ex14.py`](../../testing/scenes/tests/ex14.py).
