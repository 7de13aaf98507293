# A1. A seek to the end failed if the file's last byte was in doubt

Status: fixed

## How it showed

In the promise check (`losses` and `all`, seed 21), a client died in an append and a server was awaited. `fstat` gave the file's size, but every seek to its end gave `EIO` at the deadline.

## Cause

The members had extended the file, as they should. But the mount raises the kernel's size by storing the file's last byte in the page cache, and so had to read a byte of the write in doubt.
That was always so. Since [L6](L6-failed-write-leaves-zeros.md) the read would also go on failing once the write was dropped.

## Fix

If that byte is unwritten, or has not come within a second, the mount sets the kernel's size by a `stat` of the caller's descriptor. Either way gives a right size, so the timer only chooses.
The fix of [A2](A2-copies-need-the-last-byte.md) has since replaced this: no byte is needed.

## Test

`a_seek_finds_the_end_of_a_file_whose_last_byte_is_in_doubt`, on real mounts. A last byte that is unwritten has no test of its own.

## Cost

None is left.
