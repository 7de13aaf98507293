# RS7. `migrate` counted as a paused job's successor

Status: fixed

## How it showed

Independent testing of the operator's tools, by a model. A node was paused past its lease, and root migrated its closed files from another. Its writes, renames and unlinks of them then gave `EIO`.

## Cause

Opening the copy was noted as a takeover, and the original's takeovers went with the original.

## Fix

At the swap, the copy gets the original's takeovers in place of its own.

## Test

`a_migration_is_no_takeover_and_lifts_none` in `crates/node/tests/service/takeovers.rs`. It was not run without the fix.

## Cost

One row is read and written for each migrated file. Not measured.
