# RS6. A group that nobody reports keeps `fsck` from linking files

Status: fixed

Found by independent testing of the fixes for restores, by a model, at b0f8b60.

## How it showed

After a backup, a `migrate`, a `code remove`, retired servers and a restore, `fsck` linked none of the copies, even after `accept-losses`.

## Cause and fix

It is [TO5](TO5-restore-revives-a-removed-code.md), whose fix was not complete at b0f8b60. `accept-losses` now gives up the unreported groups too. The script then passed, in one run.

## Test

`a_group_that_no_server_reports_keeps_no_file_from_being_linked_once_losses_are_accepted`, in `node/tests/service/checks.rs`.
