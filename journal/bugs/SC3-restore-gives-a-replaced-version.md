# SC3. A restore brought back a replaced version as the newest

Status: fixed

## Who found it

Independent testing of the trash, quotas and confined mounts, by a model, at e16078b.

## How it showed

One user edited another's file with `sed -i`, or a user replaced her own with `ln -f`. The tree was removed and restored. The command exited with 0, and the file had its earlier contents.

## Cause

The command took the last entry that it could see for the newest. The newest was hidden, or had left no entry because it had another name.

## Fix

Whenever a name is unlinked or renamed over, its newest entry is marked as superseded. Such an entry comes back only with `--version`, and a restore of its tree names it and exits with 1. A rename away marks nothing, so `mv a b; trash restore a` still undoes a `mv b a`.

## Test

`as_root_a_restore_gives_no_replaced_version_for_the_newest`, in `cli/tests/cluster/mounted/trash.rs`.

## Cost

Once any trash is set, an unlink reads up to three more rows. Not measured. A name that was replaced by a hard link before the upgrade has no mark.
