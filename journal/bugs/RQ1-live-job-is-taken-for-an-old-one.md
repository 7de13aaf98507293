# RQ1. After a lapse, a live job is refused files that it shares

Status: open

## How it showed

Independent testing of the fixes for requeued jobs, by a model, at b0f8b60. A node was cut off for 26 s. Children of a running session elsewhere appended to a log, took a lock file, read a SQLite database and queued a task. The first node's job then got `EIO` on all four.

## Cause

Any lone open for writing was a takeover, and any process that began in the gap was a successor.

## What is fixed

An open that neither makes, truncates nor fences the file is judged by its session's age. A write-only open with `O_APPEND` ignores its caller's gaps.

## What is left

A file that a new process made, emptied or renamed in the gap is still refused. So is one that a session which began in the gap took at any time. A requeued job's successor sends the same requests ([EX2](EX2-old-job-reopens-or-renames.md)).
The same goes for renaming a directory above such a file ([RQ4](RQ4-old-job-swaps-a-directory.md)).

For example, a new session makes `x` during the gap, and the sleeper then renames `x` to `y` and deletes it. That is a worker that claims a task. It is also an old job that had saved nothing yet, and now rotates its successor's checkpoint away.
Nothing else in the two histories need differ, even under Slurm, since a job that is submitted again gets a new id. So one of them gets the wrong answer, and we keep the bytes.

We tried letting a sleeper rename what a successor has taken. The task could then be claimed, but an old job moved its successor's checkpoint and its directory away (`an_old_job_can_change_nothing_…`, `an_old_job_cannot_swap_…`). That was undone.

## Test

`a_mere_open_…`, `a_sleeper_may_append_…` and `known_bug_rq1_…` in `crates/node/tests/service/takeovers.rs`.

## Cost

Outside Slurm, an old job can append to its successor's file. It can also reopen a file that it had closed, if a successor in an older session rewrote that in place ([EX17](EX17-old-job-looks-like-a-rank.md)).

**Second reading, by a model.** Agreed. The histories are the same, and the choice keeps the bytes.
