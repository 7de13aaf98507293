# D40. A plain overwrite failed with `EINTR`, and Open MPI went on without it

Status: fixed

## How it showed

Two ranks wrote a PnetCDF file with fill values, through Open MPI's own MPI-IO, on two mounts that could not see their callers. The cluster was healthy. The job printed
`error in writev:Interrupted system call`, exited with 0, and left a wrong file.

## Cause

One part of [D4](D4-append-flags.md)'s fix interrupted an unseen write that began at the kernel's size and would overwrite, in case it was an `RWF_APPEND`. A rank that overwrites another node's fill values sends just that.

## Fix

That part is taken out. No answer suits both calls, and losing an ordinary job's data is the worse of the two bugs.

## Test

`as_root_an_unseen_caller_overwrites_…` in `cli/tests/cluster/mounted/appends.rs`, and `as_root_pnetcdf_with_fill_values_…` in `applications/mpi.rs`. Both failed in three runs of three with the fix reverted.

## Cost

D4 needs no race again, for callers that cannot be traced. Their growing writes take one round trip less.
