# D70. The position after an append ignores other nodes' writes

Status: open

## How it showed

SEMANTICS.md admitted it. One node opens an empty file with `O_APPEND`, another appends four bytes, and the first appends one. That byte is rightly the fifth, but the descriptor's position is 1, where it should be 5.

## Cause

The kernel starts an append at the size that it keeps, and adds the count in the mount's reply. The mount puts the bytes at the true end, but the reply has no field for an offset.

## Fix

None has been built. One is left to try for `stripeline run`, which now leaves appends to the kernel: it could ask the mount where the append went, and seek there before it returns.

We know of none for other programs. The kernel has chosen the offset before the mount hears of the call, and sets the position after the reply. A seek by the mount would race with the program's next call.

## Test

`known_bug_d70_…` in `cli/tests/cluster/mounted/appends.rs`.

## Cost

None.
