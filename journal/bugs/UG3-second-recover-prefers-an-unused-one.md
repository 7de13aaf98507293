# UG3. A second `recover` took an unused recovery for the best copy

Status: fixed

Found by independent testing of the fixes for restores, by a model, at 0a51b52.

## How it showed

A node was recovered and stayed off, while the old voters served again. When they had no leader, `recover` was repeated there. It passed over the voters and backups that answered, and every name since the first recovery was undone.
Likewise, repeating it without a mistaken `--from` used that backup again.

## Cause

Copies are ranked by their recovery first, and the voter that had never run had the latest.

## Fix

Until some node has heard of a recovery, its voter counts as the copy that it was made from, and the voter that it put aside is a candidate again.

## Test

In `cli/tests/cluster/recovery.rs`: `a_second_recovery_does_not_take_an_unused_one_for_the_best_copy` and `a_recovery_from_the_wrong_backup_can_be_repeated_from_the_voter_that_it_put_aside`.

## Cost

None.
