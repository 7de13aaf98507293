# DI6. Contended renames of a directory stalled both nodes

Status: fixed for the winner. The loser's wait is [DI8](DI8-loser-of-a-directory-rename-waits.md).

Found by independent testing of the fixes for the connectors, by a model, at fc5dff8.

Two nodes that renamed one directory at once both stood still for 5 s, because the mount tried to follow the winner's move with locks that the loser held.
The fix and the test are those of the last paragraph of HI2's fix. After it, the double stall did not come back in eight runs of a minute. The loser still often takes about 3 s.
