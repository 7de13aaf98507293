# CN4. A Fortran `READ` gave a record from before another node's write

Status: fixed

Found by independent testing of the connectors, by a model, at e16078b.

## How it showed

Under `stripeline run`, a program read record 1, another node rewrote record 2, and the first `READ` of that gave the old values.

## Cause

`run` raised gfortran's buffer to 1 MiB, so reading one record also fetched the next ones.

## Fix

As for CN1: only `--large-buffers` does that, and the manual states the price.

## Test

`fortran_reads_no_further_ahead_under_run`.

## Cost

Without the flag, short records are written 128 KiB at a time. Not measured.
