# EX14. Synced bytes under a dead writer's overwrite cannot be read beside silent servers

Status: fixed

## Who found it

Independent testing of the documented limits, by a model, at e16078b.

## How it shows

A writer dies when its overwrite has reached k - 1 members. Two others stop at 4+2, or three at 5+4. The synced bytes beneath give `EIO` even after those seats are replaced, though their neighbours can be read. 6 of 6 runs.
One silent server is not enough. This is what [X11](X11-offer-waits-for-two-silent-members.md#what-no-rule-of-the-settler-can-decide) left.

## Cause

An offer is visible before it can be decoded, and one that was completed on the silent members looks the same (`is_outvoted` in `protocol/src/quorum.rs`). X11 shows that the settler cannot decide it, but the writer has a choice.

## Fix

A member takes an offer only in a vacant range, so every overwrite is staged. No member holds its record before k + 1 have their fragments, and a reader never waits for a staged fragment.
The table of recent arrivals, which let an overwrite be offered, is deleted. A writer does not offer bytes that it knows it has written.

A staged write is sent to every member, but waits for only k + 1. If one never got its fragment, and two others stop during the second round, too few fragments answer.
That is the [documented limit](../../docs/SEMANTICS.md#what-a-failure-looks-like) of any fresh write, whether or not its writer lives. To wait for every member would let one slow server stall all writers.

## Test

`saved_bytes_under_a_dead_overwrite_can_be_read_beside_several_silent_members` in `sim/src/scenarios/offers.rs`, at 4+2 and 5+4. The model has the rule as `cursors=0`.

## Cost

An overwrite takes two rounds, where it often took one. If the writer does not know that it overwrites, a declined offer comes first, which its back-off limits to one record in 65. Nothing was timed.
