# OR10. After a restore, a mount that is long gone blocks `migrate`

Status: fixed

Found by independent testing of the operator's tools, by a model, at e7a6d55.

## How it showed

A file was open at the backup, on a mount that was then unmounted. After the restore `migrate` refused it.

## Cause

The restored list of mounts was believed.

## Fix

Mounts whose last lease is of an earlier era do not count.

## Test

`as_root_a_mount_that_only_the_backup_has_does_not_block_migrate` plays [`or10.py`](../../testing/scenes/tests/or10.py).

## Cost

A mount that slept through both the restore and the migration gets `ESTALE`.
