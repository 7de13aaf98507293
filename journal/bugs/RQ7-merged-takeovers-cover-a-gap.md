# RQ7. A file that nobody touched in a lapse was refused minutes later

Status: fixed

## How it showed

Independent testing of the fixes for requeued jobs, by a model, at b0f8b60. Two sessions appended to a log in turn. About four minutes after one node's lapse, its opens for writing began to give `EIO`.

## Cause

An inode merged its takeovers to keep six. In time one span covered the gap, and had the newest process's start.

## Fix

An inode forgets a takeover instead. Only those of one session within 4 s are merged.

## Test

`a_file_that_nobody_touched_…` in `crates/node/tests/service/takeovers.rs`.

## Cost

A successor's takeover could be forgotten, if it fenced nobody and several later ones followed before the old job's first try. [EX17](EX17-old-job-looks-like-a-rank.md#forgotten-takeovers) says what was done about that.
