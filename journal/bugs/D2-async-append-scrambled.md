# D2. A large asynchronous append was scrambled

Status: fixed

## How it showed

One `libaio` append of 8 MiB landed with its megabytes in any order, and reported success.

## Cause

With `FUSE_ASYNC_DIO` the kernel sends all pieces of a call at once, and each was an append of its own.

## Fix

The mount no longer asks for `FUSE_ASYNC_DIO`, so pieces come in order. [D5](D5-append-in-pieces-is-torn.md) also joins them.

## Test

`cli/tests/cluster/mounted/appends.rs`: `a_large_asynchronous_append_lands_in_order`. It fails without the fix.

## Cost

`io_submit` waits for each request in turn, and `io_uring` may. With `libaio`, a queue depth above one gains nothing. No published figure was taken with one.
