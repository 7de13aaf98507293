# US2. A checkpoint with missing records passed `ncmpi_sync`

Status: fixed

Found by independent testing of users' programs, by a model, at 8ec5ccb.

## How it showed

A PnetCDF program checked every call. After a full quota or an outage all of them succeeded, and it published a checkpoint that lacked a record.

## Cause

[DI1](DI1-sqlite-after-a-failed-write.md)'s fix forgot a failed `pwrite` as soon as its open file wrote further back, in the belief that no runtime drops that call's error. Open MPI's OMPIO does, and PnetCDF then updates its record count at byte 4.

## Fix

A write further back abandons a failure only after an `fsync` has reported it.

## Test

`a_log_may_abandon_a_failed_pwrite_by_writing_further_back`.

## Cost

After a failed write, SQLite has one more commit fail.
