# OR12. A rename or unlink across a restore can free a file that its job had kept

Status: fixed

Found by independent testing of the operator's tools, by a model, at e7a6d55.

## How it showed

`mv checkpoint kept` returned after the backup. `mv new checkpoint` waited through the restore, and freed the kept file.

## Cause

The call is carried out on tables that lack its caller's earlier changes.

## Fix

If a session that is older than a restore takes the last name of a file that is older too, the file goes to the trash for a week, even where there is none (`meta/src/namespace/old_sessions.rs`).

Three other ways were reasoned through, and not built:

- Refusing only the calls that began in an earlier era, or keeping files only until `fsck`, misses the usual case. A job's next checkpoint comes long after both.
- Linking the file into `lost+found` hides it from its owner, and never frees it.
- Refusing such sessions every change to older files would end each job that a restore meets.

A job that overwrites in place a name which the restore has given back still overwrites the file that now has it. Only the last of those ways could stop that. The runbook says so.

## Test

`as_root_a_rename_that_waits_through_a_restore_frees_no_kept_file` plays [`or12.py`](../../testing/scenes/tests/or12.py).

## Cost

Those files keep their space for a week, unless it is needed after `fsck`, or their owner empties the trash. A mount that cannot see its callers takes them all for old, until it is restarted.
