# SC13. Room that a truncate had freed could not be used at once

Status: fixed

## Who found it

Independent testing of the trash, quotas and confined mounts, by a model, at e16078b.

## How it showed

A full account cut 15 MiB off a file that began with a hole. A write of 10 MiB to another file got `EDQUOT`.

## Cause

A truncate lowers the charge only to the new size. The rest awaited the measurer, and an exact figure did not.

## Fix

The leader remembers such truncates for 90 s, and measures those files before it gives an urgent figure for their accounts, or judges a move into them.

## Test

`room_that_a_truncate_frees_in_a_sparse_file_can_be_used_at_once_on_any_node`, in `node/tests/service/quotas.rs`.

## Cost

Those files are measured more often meanwhile. A new leader does not know them, and leaves them to the measurer.
