# SC9. A restore silently left out the caller's own files

Status: fixed

## Who found it

Independent testing of the trash, quotas and confined mounts, by a model, at e16078b.

## How it showed

A user's file lay in another user's subdirectory of her tree. Restoring the tree exited with 0, with no word of it. Likewise, after `rm -r run; mkdir run`, a restore of `run` ignored the removed tree.

## Cause

The command dropped what it could not restore, and counted only the service's refusals as failures.

## Fix

Everything that is left out is named, with the way to get it, and the command exits with 1. That covers other users' entries in a restored directory, and names that are in use.

## Test

`as_root_a_restore_names_what_it_leaves_behind` and `a_restore_does_not_pass_over_a_tree_whose_directory_was_made_again`, in `cli/tests/cluster/mounted/trash.rs`.

## Cost

A restore that finds a name in use now exits with 1, where it gave a count and exited with 0.
