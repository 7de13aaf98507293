# WA5. A long read that lost a race changed its buffer beyond its count

Status: fixed

Found by reading. It is what was left of [CN6](CN6-short-read-wiped-its-buffer.md).

## How it showed

Under `stripeline run`, a `read` of 80 MiB returned 1, because another had moved the shared position meanwhile. The rest of its buffer had changed.

## Cause

A direct read moves the position last, and goes through the kernel if it has lost that race. It keeps only 64 MiB back until then, and had delivered the bytes before those.

## Fix

A read at the position of over 64 MiB goes through the kernel (`bypass/src/position.rs`). `pread`, and so MPI-IO and the C API, are as they were.

To keep everything back would double a rank's memory. To move the position first would have others skip bytes if the read then failed.

## Test

`a_long_read_that_loses_the_position_leaves_the_rest_of_its_buffer`.

## Cost

One `dd` read 1 GiB in calls of 256 MiB, from 12 servers at 8+2 on four cores of a busy machine. In turn, it got 563, 754 and 801 MB/s through the kernel, and 662, 796 and 792 directly. Many ranks on one node were not measured.
