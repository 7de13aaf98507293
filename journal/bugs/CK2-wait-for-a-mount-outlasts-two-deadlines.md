# CK2. A wait for another mount outlasted two deadlines

Status: fixed

Found by the promise check's run `names`, seed 1, at e7a6d557.

## How it showed

Mounts were killed one after another while the leader kept changing. A directory's rename gave `EIO` after 50 s, at a deadline of 20 s. P18 allows two deadlines.

## Cause

A wait for a recall was given the deadline plus two leases, so that one dead node cannot fail another's calls (P17). Below a deadline of 30 s that is over two deadlines.

## Fix

The wait ends at two deadlines, but never before two leases (`despite_a_lapse`). Below a deadline of 15 s the two promises cannot both hold, since a dead mount's lease alone lasts longer.
There P17 wins, because a late success is better than an error. SEMANTICS now says so.

## Test

`a_rename_that_waits_for_another_mount_ends_within_two_deadlines`, in `testing/sim/src/scenarios/moves.rs`.

## Cost

None at the default deadline. Below 30 s, a call that meets both an outage and a dead mount fails up to 15 s sooner.
