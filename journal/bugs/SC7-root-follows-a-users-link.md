# SC7. Root's `quota set`, `setstripe` and `migrate` followed a user's link

Status: fixed

## Who found it

Independent testing of the trash, quotas and confined mounts, by a model, at e16078b.

## How it showed

A user replaced her directory by a symbolic link before root acted on it. Her limit then stopped another user's writes, `--disjoint` went to a shared directory, and `migrate` rewrote another user's files.

## Cause

Only `trash` resolved its path with care. The others used the kernel's rules, and resolved the path again for each call.

## Fix

`fuse/pinned.rs` resolves a path one name at a time, refuses root any link that is not root's, and gives a descriptor to act through. The control channel, the layout attribute, each step of `migrate`, `trash`, `fsck`, the mount point and new key files all use it. `backup`, `bench`, `soak`, `local` and the daemons already refused such paths.

## Test

`as_root_no_command_follows_another_users_link`, in `cli/tests/cluster/mounted/trash.rs`.

## Cost

Root must name the target of a user's link. These commands need `/proc`. `migrate` walks each file's path once more; not measured.
