# FB7. Ranks under `ulimit -f` stalled each other for seconds

Status: fixed

Found by independent testing of the clients, by a model, at 7b02332. It came with the fix of [BX1](BX1-limited-writer-gets-sigxfsz.md).

## How it showed

Three mounts in containers had one rank each, which wrote rows of 1.1 MB to an empty file. With no fault, the slowest write took 5.1 s, where it had taken 0.1 s.

## Cause

A rank's write at the kernel's size may be an append, so it takes the turn to append. A turn held back every raise of that size, and each write that extends the file waits for those raises. By reading, that includes the turn's own write, once another rank has written beyond it. Only a lapse ended the wait.

## Fix

Only a true append holds raises back, because only its pieces are known by the kernel's size (`fuse/src/kernel/append/turns.rs`). The slowest write took 0.1 s again, on three mounts and on six.

## Test

`as_root_limited_ranks_on_several_mounts_…` in `cli/tests/cluster/mounted/blind.rs`.

## Cost

None.
