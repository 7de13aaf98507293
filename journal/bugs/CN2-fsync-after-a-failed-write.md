# CN2. A Fortran checkpoint lost records, and `fsync` succeeded

Status: fixed

Found by independent testing of the connectors, by a model, at e16078b.

## How it showed

Under `stripeline run`, 122 of 200 records were missing at a full quota. After an outage the file had its full size, and wrong records in the middle. No statement failed.

## Cause

gfortran drops the error of flushing its buffer. `run` raised the largest buffered item from 64 to 512 KiB. Smaller records lost their errors without `run` too, and the mount kept no memory of a failed write.

## Fix

`run` sets gfortran's variables only with `--large-buffers`. The mount keeps the ranges that each open file has failed to write (`fuse/src/failed_writes.rs`), and its `fsync` gives the write's error until they are written or cut off.
That covers writes, appends, copies, and direct writes, which the library reports. While a file has such ranges, its writes go through the kernel, so that the mount sees them repaired.

Reporting the error only once, as Linux does after a failed write-back, would let a second `fsync` vouch for a damaged file. Failing for ever would punish a program that waits for room and tries again.
The C API used `fdatasync` after a write through the kernel, which would now report an earlier call's failure. It uses `RWF_DSYNC` instead.

## Test

`fsync_fails_until_a_failed_write_is_repeated_or_cut_off` and `so_it_does_after_a_direct_write_has_failed`.

## Cost

DI1 and DI2 refine the rule. A program that abandons a failed `write` without truncating must open the file again before `fsync` succeeds. So must one whose range another node has repaired. Each write takes one more lock in the mount; not measured.
