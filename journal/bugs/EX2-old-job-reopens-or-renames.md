# EX2. The old job reopens the checkpoint, or renames over it

Status: fixed

## How it showed

Independent testing of the documented limits, by a model, at e16078b. A requeued job's old self came back after a lapse. It opened the successor's checkpoint again, or renamed its own temporary file over it.

## Cause

Only descriptors were fenced.

## Fix

Inodes remember their takeovers, and each change lists the lapses that its session slept through (`meta/namespace/takeovers.rs`). See [requeued-jobs.md](../requeued-jobs.md), which also says what is left.

## Test

`takeovers::` in `crates/node/tests/service`.

## Cost

A row for each inode, and about 30 bytes in each log entry. The mount reads five or six files of `/proc` for each change. An old login shell cannot change what others took while its node had no lease. Not measured.
