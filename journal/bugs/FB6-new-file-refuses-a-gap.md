# FB6. A new file refused its first write beyond the end

Status: fixed

Found by independent testing of the clients, by a model, at 7b02332.

## How it showed

On a mount in a container, under any `ulimit -f`, one program created a file with `O_RDWR` and wrote beyond its end. It got `EBUSY` every time, so `h5py` could not write a new file. A creating open with `O_APPEND` did the same with no limit.

## Cause

A file that is open with `O_RDWR` is guarded, and the mount does not count the size in a guarded file's reply as given. So after a create it knew no size at all, and took every offset for the one at which an append might come.

## Fix

The reply that makes the kernel's inode counts, as it does for any other new file (`note_reply` in `fuse/src/kernel/size/far.rs`).

## Test

`as_root_an_unseen_writer_leaves_gaps_…` in `cli/tests/cluster/mounted/blind.rs`.

## Cost

None.
