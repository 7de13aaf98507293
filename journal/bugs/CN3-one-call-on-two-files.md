# CN3. `dup2` beside a write overwrote saved bytes

Status: fixed

Found by independent testing of the connectors, by a model, at e16078b.

## How it showed

One thread wrote blocks while another started new output files with `dup2`. One change in ten put a block over the start of the old file, and left zeros in the new one. A stalled `pwrite` whose descriptor was closed and reused landed in an unrelated file, or gave `EIO`.

## Cause

One call used the descriptor's number many times: for the pass, the position, renewals and the fall-back to the kernel. The library's `sendfile` did so with both of its numbers.

## Fix

A [deputy](../deputies.md) makes the whole call on its own copy of the descriptor, `sendfile` included.

## Test

`a_write_beside_dup2_goes_wholly_to_one_file` and `a_stalled_write_that_falls_back_after_the_last_close_ends_on_its_own_file`.

## Cost

Two more requests to the mount and a change of thread for each direct call. `sendfile` reads its source through the kernel. A container that forbids `pidfd_getfd` has no direct path. Not measured.
