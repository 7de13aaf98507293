# CT12. After a failed write, SQLite's next commit fails though it is stored

Status: open

Found by independent testing of the clients and connectors, by a model, at e7a6d55.

## How it showed

A transaction in WAL mode met a full quota. With room again, the next commit gave "disk I/O error", but a copy of the database and its log had the row. Later commits worked.

## Cause

A failed `pwrite` can be abandoned only after an `fsync` has reported it. SQLite has seen the write's own error, so its first `fsync` is that of the next commit.

## What was tried

[DI1](DI1-sqlite-after-a-failed-write.md)'s first fix let any write further back abandon the failure. That lost PnetCDF's records ([US2](US2-rewritten-header-hides-a-failed-write.md)), and was undone.

No rule about the calls can serve both. Each program writes, has a `pwrite` fail, writes further back and syncs. They differ only in whether the error was dropped, which the mount cannot see. It is no better to demand that the write goes back exactly to the first unsynced byte, because so does a program that fills in a record's header afterwards.

What is left is to recognize programs, for example SQLite by its log's magic number. That was not built: it would help one program, and the needless error loses nothing.

## Test

`known_bug_ct12_a_log_that_abandons_a_failed_pwrite_has_one_more_commit_fail`.
