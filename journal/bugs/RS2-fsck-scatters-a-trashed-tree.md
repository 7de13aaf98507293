# RS2. `fsck` takes a tree in the trash apart

Status: fixed

Found by independent testing of the fixes for restores, by a model, at b0f8b60.

## How it showed

A tree was in the trash at the backup, and was then restored. After `recover`, `fsck` moved its 12 files to `/lost+found/INODE`, and `trash restore` gave empty directories with success. It also took a file that had only been written after its deletion.

## Cause

[TO2](TO2-restore-expires-a-live-file.md)'s fix moved every entry that might be live out of the trash, and so dropped its name.

## Fix

Such an entry is *pinned* where it is. Expiry, eviction and `trash empty` all end entries through one function, which spares it. `fsck` prints its old path, and its owner restores it. A later deletion gets a number above the pin.

## Test

`a_tree_that_had_left_the_trash_keeps_its_names_through_a_check`, `a_file_that_was_written_after_its_deletion_stays_in_the_trash_through_a_check` and `a_full_cluster_evicts_the_rest_of_the_trash_and_spares_a_file_that_had_left_it`, in `node/tests/service/forgotten.rs`.

## Cost

A pinned entry takes space, under no quota, until it is restored and deleted again. A deletion into the trash reads one more row. Not measured.
