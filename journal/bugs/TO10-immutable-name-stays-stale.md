# TO10. A deleted file that was immutable at the backup keeps its name

Status: fixed

Found by independent testing of the operator's tools, by a model, at e16078b.

## How it showed

After a restore the name gave `ESTALE` to `rm`, `mv` and `chattr`. `fsck` left it, and exited with 0.

## Cause

`fsck` used the ordinary unlink, and dropped its refusal.

## Fix

A new command removes the name of a file that has a tombstone, whatever its flags and its directory's. A deleted file that keeps a name is a problem.

## Test

`the_name_of_a_deleted_file_is_removed_though_it_or_its_directory_was_immutable`, in `node/tests/service/forgotten.rs`.

## Cost

None.
