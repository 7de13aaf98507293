# DI1. After one failed write, SQLite could commit nothing more

Status: fixed

Found by independent testing of the fixes of CN1 to CN14, by a model, at 59846af.

## How it showed

In WAL mode, one transaction met a full quota. With room again, every commit failed at `fsync`, though it was stored.

## Cause

CN2's rule assumed that a program repeats a failed write or truncates. SQLite abandons the end of its log by writing further back.

## Fix

A failed `pwrite` is forgotten once its open file has written wholly below it. The runtimes that drop errors all write at the position, and those failures stay, because gfortran also goes back, to fill in a record's length.
If the later write is at byte 0, or the mount did not see the call, one more `fsync` fails. Doing that always would report a stored commit as failed.

## Test

`a_log_may_abandon_a_failed_pwrite_by_writing_further_back`.

## Cost

A program that ignores the error of its own `pwrite`, and then writes further back, is not told again. An untraced SQLite has one more commit fail.
