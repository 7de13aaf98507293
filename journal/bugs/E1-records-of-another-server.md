# E1. A server erased `records` that belonged to another server

Status: fixed

## How it showed

Data disks were mounted under the wrong servers. In ten seconds every log was empty, every file had size 0, and health was ok.

## Cause

A server's id was only in `identity`. It took the shards in a foreign `records` for seats that it had left, and freed them. A `records` folder in the place of
`voter` was likewise wiped as a voter that had been dismissed.

## Fix

Every folder (`records`, `voter`, `backups`) holds an empty file whose name gives the folder, its node and its file system (`node/src/folders.rs`). The check is made
before the storage engine opens anything, because even opening writes. An empty folder is claimed. Any other that does not name this node is refused, the node keeps
trying, and `status` says whose it is. A folder that is given as `--dir` is refused too, and `stripeline recover` makes the same checks.

## Test

`node/tests/service/folders.rs`: `servers_leave_one_anothers_records_untouched_and_status_says_whose_they_are`,
`no_folder_is_used_by_another_node_or_in_another_place_or_without_its_owner`, `a_folder_is_not_taken_for_a_whole_directory`. All three fail with the checks switched off.

## Cost

The disk format has a new file. These wait for an operator: a misplaced folder; one that has files but has lost its `owner-…` file; and the `voter` or `backups`
of a node that has lost both copies of its identity.
