# TO13. A forced removal after a restore leaves the newer files unsuspected

Status: fixed

Found by independent testing of the operator's tools, by a model, at e16078b.

## How it showed

Servers were forced out after a restore, before any mount was back. The lost chunks of a file that was newer than the backup read as zeros.

## Cause

A suspicion exempts the file ids that are still unused. It took those from the restored row, and the forgotten files had got their ids from just that block.

## Fix

Before it declares a suspicion, for a forced removal or for `server accept`, the leader commits that it gives up any earlier leadership's block. That is a new command, so old log entries keep their effect.

## Test

`a_loss_after_a_restore_exempts_no_file_id_that_the_backup_had_yet_to_use`, in `node/tests/service/checks.rs`.

## Cost

One more commit.
