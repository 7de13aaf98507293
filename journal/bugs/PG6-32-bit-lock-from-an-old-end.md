# PG6. A 32-bit program's lock from `SEEK_END` lay at an old end

Status: fixed

Found by reading, as what was left of [KE8](KE8-lock-from-an-old-end.md).

## How it showed

Another node made a file longer. A 32-bit program's locks near its end were then granted at other bytes.

## Cause

The mount did not decode a 32-bit `fcntl`.

## Fix

It reads both forms of an x86 program's `struct flock` (`fuse/src/kernel/size/lock_ranges.rs`). No 32-bit ARM call is decoded, so those keep KE8's first fix.

## Test

`as_root_so_it_is_for_a_32_bit_program` in `cli/tests/cluster/mounted/locks.rs`.

## Cost

A look at the caller, as for a 64-bit lock.
