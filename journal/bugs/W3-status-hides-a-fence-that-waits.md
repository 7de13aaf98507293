# W3. `status` does not say that a fence waits for silent formers

Status: fixed. No data is lost, and no answer of a file call is wrong.

## How it showed

This is the scene of [W1](W1-forced-seat-is-never-refilled.md) at 4+2, but one of the two replaced members stays silent, beside two other silent members. Writes wait. That is the only safe course, since those three could still serve reads
of the old epoch. The wait ends when they return, or when the silent former is forced out.

In two of three seeds, `status` showed no server as awaited, and only said that four servers were catching up. In the third it said that calls wait, and advised force.

## Cause

The service counts a forced seat toward the fence whether or not the formers of that seat are up. So it gives every lost seat a successor, though the fence cannot lift, and the group then has no silent member.
`awaited` names the formers that a group needs for a witness set or to decide a record, but not those that it needs to lift a fence.

## Fix

`formers_behind_a_fence` in `meta/src/cluster/reconciler.rs` names the silent formers of fenced members. `status` then advises force, which can lose writes, so it does so only if the fence cannot lift without those seats, and can with them.

## Test

`status_says_that_a_fence_waits_for_silent_formers` in `sim/src/scenarios/removals.rs`. It also checks that writes wait, and that forcing the former out ends the wait.
