# SC8. A restore put a private tree into a stranger's directory

Status: fixed

## Who found it

Independent testing of the trash, quotas and confined mounts, by a model, at e16078b.

## How it showed

A user's 0700 directory in a public one was removed. Another user made one of that name. Root restored a path below it, and the second user could read the files.

## Cause

The command took any live directory with the right path for the removed one, which had been the files' only protection.

## Fix

Without `--to`, each live directory that stands in for a removed one must belong to the same user or to root, and let nobody new list or search it.

## Test

`as_root_a_restore_puts_nothing_where_it_is_less_private`, in `cli/tests/cluster/mounted/trash.rs`.

## Cost

A restore into a directory that a colleague has made again needs `--to`.
