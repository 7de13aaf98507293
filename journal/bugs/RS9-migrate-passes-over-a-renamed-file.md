# RS9. `migrate` exits with 0 though a renamed file keeps its code

Status: fixed

Found by reading the code, by a model. It was listed as an untested corner at e7a6d55.

## How it showed

A directory was renamed during the command. Its other files kept their code, and the command reported success.

## Cause

The tree was walked once, and a name that had gone was taken for a deleted file.

## Fix

The command walks again until a walk copies nothing, and exits with 1 if the eighth still does. No walk of a live tree is atomic, so a file that is renamed past two walks in a row is still missed. `code remove` goes by inodes, and refuses then.

## Test

`files_that_are_renamed_during_a_migration_are_not_passed_over`, in `cli/tests/cluster/mounted/migration.rs`.

## Cost

A second walk, one more request for each directory and copied file, and the inode numbers in memory. Not measured.
