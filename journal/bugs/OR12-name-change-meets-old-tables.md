# OR12. A rename or unlink across a restore can free a file that its job had kept

Status: open

Found by independent testing of the operator's tools, by a model, at e7a6d55.

## How it showed

`mv checkpoint kept` returned after the backup. `mv new checkpoint` waited through the restore, and freed the kept file.

## Cause

The call is carried out on tables that lack its caller's earlier changes.

## Proposed fix

An older inode that loses its last name before `fsck` has run could be left to `lost+found`, as in [OR4](OR4-second-restore-frees-a-rewritten-file.md). Nothing has been tried yet.

## Test

`known_bug_or12_as_root_a_rename_that_waits_through_a_restore_frees_no_kept_file` plays [`or12.py`](../../testing/scenes/tests/or12.py).
