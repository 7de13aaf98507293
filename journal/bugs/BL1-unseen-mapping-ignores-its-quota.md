# BL1. A mount in a container let stores through a mapping pass any quota

Status: fixed

## Who found it

It was listed as a remainder of the fix that made mappings heed quotas.

## How it showed

A program stored through a mapping of a sparse file of 256 MiB, under a quota of 4 MiB, and never got `SIGBUS`.

## Cause

A write-back cannot be refused without losing stores, so the mount refuses the fault on a hole. It did so only once it had seen a writable shared mapping in the caller's `/proc`. A look that failed or was late let the fault through too.

## Fix

With no look, the mount goes by the descriptor that was mapped, which the request names. Only one with `O_RDWR` can be stored through (`fuse/src/ops/mapped_quota.rs`).

## Test

`as_root_so_do_those_of_a_caller_that_the_mount_cannot_see` in `cli/tests/cluster/mounted/applications/quotas.rs`.

## Cost

In a full account, an unseen caller that only reads a hole through such a descriptor gets `SIGBUS` from a mapping, or an error from a splice.
