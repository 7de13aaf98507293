# RQ5. An old job can overwrite its successor once its mount is restarted

Status: fixed

## How it showed

Independent testing of the fixes for requeued jobs, by a model, at b0f8b60. A node was away for 30 s, and its mount was killed and started again. The old job's session lived on, and rewrote the successor's synced checkpoint by its absolute path.

## Cause

A mount keeps its gaps in memory.

## Fix

A mount saves its gaps and its last contact every second, under `/run` or else `/dev/shm` (`cli/src/gap_file.rs`). The next mount of that cluster at that place inherits them, until the machine reboots.
If the old lease has run out, that is one more gap, for the sessions that were there when it began. An earlier run of a Slurm job is refused through any mount.

Callers that the mount cannot see inherit nothing, because a restart is the only cure for [RQ3](RQ3-container-mount-refuses-new-callers.md). That case is part of [EX17](EX17-old-job-looks-like-a-rank.md).

## Test

`an_old_job_is_refused_through_a_new_mount_too` in `crates/node/tests/service/takeovers.rs`, and [`rq5.py`](../../testing/scenes/tests/rq5.py) on real processes.

## Cost

A mount that is dead for over 15 s now counts as one that was cut off, so its old sessions meet [RQ1](RQ1-live-job-is-taken-for-an-old-one.md).
