# CN1. The manual's numpy recipe replaced the last checkpoint with an empty file

Status: fixed

Found by independent testing of the connectors, by a model, at e16078b.

## How it showed

Under `stripeline run`, at a full quota or in an outage, `tofile`, `fsync` and `replace` all succeeded. The only checkpoint then had 0 of its 800,000 bytes.

## Cause

The library gave each stdio stream a buffer of 1 MiB. numpy checks `fwrite` but not `fclose`, and the whole array was first written in `fclose`. We had believed that a buffer's size changes no promise.

## Fix

`run` leaves buffers alone, unless it is given `--large-buffers`. numpy still misses the failure of its last few KiB, as on any file system, but `fsync` now reports that: see CN2.

## Test

`fwrite_reports_a_full_quota_under_run`.

## Cost

Without the flag, stdio's small writes are as slow as without `run`. Not measured.
