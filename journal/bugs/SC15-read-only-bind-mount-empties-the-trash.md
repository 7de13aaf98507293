# SC15. A read-only bind mount could empty the trash

Status: fixed

## Who found it

Independent testing of the trash, quotas and confined mounts, by a model, at e16078b.

## How it showed

`trash empty` and `trash restore` succeeded through `mount -o bind,ro`, as containers are given.

## Cause

Those commands use an ioctl, which the kernel passes on whatever the mount's flags are.

## Fix

For a request that changes something, the mount looks up the flags of the caller's descriptor in `/proc`. The command checks them too, for mounts that cannot see their callers.

## Test

`as_root_a_read_only_bind_mount_changes_no_trash_and_no_quota`, in `cli/tests/cluster/mounted/trash.rs`.

## Cost

A program that sends the ioctl itself gets past a blind mount, or can swap the descriptor during the call. Only `mount --read-only` stops that.
