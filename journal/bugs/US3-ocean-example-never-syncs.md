# US3. The ocean example exited with 0 and half a checkpoint

Status: fixed

Found by independent testing of the connectors, by a model, at 8ec5ccb.

## How it showed

Under a full quota, `examples/ocean` said that it had written its checkpoint. The file had 2,098,432 of 4,560,864 bytes.

## Cause

Open MPI's OMPIO drops a write's error on any file system, and the example closed its file without a sync.

## Fix

The example calls `ncmpi_sync`, and the manual says to.

## Test

`the_ocean_fails_if_its_checkpoint_does_not_fit`, at the size that showed the bug. At 72 MB, OMPIO needs several rounds for a variable. Its aggregator then leaves the collective call at the failed write, and the other ranks wait for it for ever.
The ranks' stacks show that deadlock inside Open MPI, with no call on the mount. The manual warns of it.

## Cost

None.
