# BX3. An append on a blind mount gave `EOPNOTSUPP`

Status: fixed, by reading

Found by independent testing of container mounts, by a model, at 9cbee78.

## How it showed

Once in 550 appends under a lock, beside another node's appender, when the leader was killed. It was not seen again.

## Cause

An append at an offset that the kernel was never given is taken for `RWF_NOAPPEND`. A raise of the size is noted before it waits for its turn. If the mount looked at the kernel's size meanwhile, as it does after a lapse, it ruled the raised size out.
The raise then went ahead. An `RWF_APPEND` at that size would have been taken for a plain write.

## Fix

A raise is noted again just before its store (`begin_raise` in `fuse/src/kernel/size/state.rs`).

## Test

`a_raise_that_has_waited_…` in the same file. It shows this order of events, and not that the one failure had it.
It fails with the fix undone.

## Cost

None.
