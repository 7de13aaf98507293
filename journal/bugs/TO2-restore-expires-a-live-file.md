# TO2. A restore lets the trash delete a live file

Status: fixed

Found by independent testing of the operator's tools, by a model, at e16078b.

## How it showed

A file was in the trash at the backup, and was then restored from there and written. After `recover` its entry expired, and 6 MiB of synced bytes were gone.

## Cause

The restored service expired and evicted entries as if its tables were current.

## Fix

- Nothing leaves the trash unasked until a whole `fsck` has run in the present era, and `status` says so. `code remove` is refused likewise, because it would have dissolved the groups of files that had no inode yet.
- `trash restore` has the storage servers [note](../restored-tables.md) the entry before it returns. An entry with such a note stays until it is restored ([RS2](RS2-fsck-scatters-a-trashed-tree.md)), as does each that `fsck` finds written after its deletion. Writes alone would miss a file that was restored and only read.
- The other entries' time starts afresh.

## Test

`the_trash_deletes_no_file_that_had_left_it_since_the_backup` and `a_code_is_not_removed_from_under_files_that_have_yet_to_be_linked`, in `node/tests/service/forgotten.rs`.

## Cost

Until that `fsck`, a full cluster gives `ENOSPC` although the trash has files. `trash restore` waits for one sync on half of the servers. Not measured.
