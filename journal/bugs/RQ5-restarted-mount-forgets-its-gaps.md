# RQ5. An old job can overwrite its successor once its mount is restarted

Status: open

## How it showed

Independent testing of the fixes for requeued jobs, by a model, at b0f8b60. A node was away for 30 s, and its mount was killed and started again. The old job's session lived on, and rewrote the successor's synced checkpoint by its absolute path.

## Cause

A mount keeps its gaps in memory.

## What is left

No fix has been tried. The mount could keep its last contact and its gaps under `/run`, and give them to sessions that are older than itself.

## Test

`known_bug_rq5_…` in `crates/node/tests/service/takeovers.rs`.
