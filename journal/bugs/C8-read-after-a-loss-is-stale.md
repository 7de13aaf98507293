# C8. After a buffer was lost, reads gave the old bytes with no error

Status: fixed

## How it showed

A descriptor wrote 32 bytes during a cut of 15 s. It then read the old 16, and a seek to the end gave 16.

## Cause

Reads and sizes never looked at the buffer's failures.

## Fix

Each read, measure and seek to the end checks them as it ends. It fails where it would pass over lost bytes, through any descriptor and whatever has been
reported, so the rest can be saved. No process gets a capability for such a file. `stat` still works, and gives the size on the servers.

## Test

`losses::no_read_passes_over_lost_bytes_but_the_rest_can_be_read` in `crates/node/tests/service`.

## Cost

One uncontended lock for each read.
