# DI1. After one failed write, SQLite could commit nothing more

Status: fixed

Found by independent testing of the fixes of CN1 to CN14, by a model, at 59846af.

## How it showed

In WAL mode, one transaction met a full quota. With room again, every commit failed at `fsync`, though it was stored.

## Cause

CN2's rule assumed that a program repeats a failed write or truncates. SQLite abandons the end of its log by writing further back.

## Fix

A failed `pwrite` is forgotten once an `fsync` has reported it, and its open file has then written wholly below it. The failures of writes at the position stay, because gfortran also goes back, to fill in a record's length.
The first fix waited for no `fsync`, and lost data ([US2](US2-rewritten-header-hides-a-failed-write.md)).

## Test

`a_log_may_abandon_a_failed_pwrite_by_writing_further_back`.

## Cost

SQLite has one more commit fail ([CT12](CT12-sqlite-has-one-more-commit-fail.md)).
