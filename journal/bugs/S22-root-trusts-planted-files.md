# S22. As root, `recover`, `bench` and `soak` trusted what a user had planted

Status: fixed

## How it showed

By reading, as a variant of [S2](S2-root-follows-planted-links.md). A node's directory may be sticky and open to all. A link there named `backup.fetched` would have had `recover` overwrite the file
that it led to, and a user's own `backups` folder would have been offered as a copy of the metadata. `bench checkpoint --mounts` and `soak record` wrote through a link that had the name of their file.

## Cause

A daemon checks the owner of each file as it opens it, but these commands open theirs by path. Linux follows such a link unless `fs.protected_symlinks` is set and the directory is sticky.

## Fix

As root, `recover` refuses a directory in which others may write, and any entry there that it would use and that is another user's. `bench` and `soak record` follow no link in their file's own name, and refuse a directory
if any step of its path is another user's.

## Test

`as_root_recover_uses_nothing_that_another_user_can_plant` and `as_root_no_load_is_written_through_another_users_link` in `cli/tests/cluster/planted_links.rs`.

## Cost

A node's directory that is open to all needs `chmod go-w` for the length of a recovery. Root cannot run a benchmark below another user's directory.
