# SC4. A restore reported success for a tree that had lost files

Status: fixed

## Who found it

Independent testing of the trash, quotas and confined mounts, by a model, at e16078b.

## How it showed

After an eviction, a checkpoint came back with 35 of its 40 files, and the command exited with 0.

## Cause

Entries are evicted and expire one by one, and left no trace in their directory.

## Fix

Each directory counts its latest losses, and keeps the last name (`trash/gaps.rs`). A restore reports evicted entries until their time would have been up. It reports expired ones if they were deleted within a minute of the removed tree that it brings back. It then exits with 1.

## Test

`a_restore_says_that_a_tree_has_lost_files`, in `cli/tests/cluster/mounted/trash.rs`. `a_directory_remembers_what_was_evicted_from_it`, in `node/tests/service/trash.rs`, was written with the fix.

## Cost

Up to two rows for each directory that has lost entries, until it is removed.
