# FB1. A mapping that was flushed in a loop kept other writers out

Status: fixed

Found by independent testing of the clients, by a model, at 7b02332.

## How it showed

One node stored small numbers to a `numpy.memmap` and flushed it, again and again. An open for writing on another node gave `ETXTBSY`. There was no fault.

## Cause

A write-back of many runs takes a hold that makes its node the only writer, and that hold is closed 0.1 s later. So the holds overlapped. The opener took them for a running program, and gave up after 2 s.

## Fix

The service tells such a hold from a program's, since no program runs beside a writer. After it has refused somebody for one, it grants none on that file for 5 s (`meta/src/namespace/merges.rs`). The caller waits up to 30 s, which outlasts a dead node's lease.

## Test

`write_backs_in_a_loop_keep_no_writer_out`.

## Cost

During those 5 s, write-backs take the slower way that they take beside any other writer.
