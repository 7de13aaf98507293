# RQ4. An old job can replace its successor's checkpoint by swapping its directory

Status: fixed

## How it showed

Independent testing of the fixes for requeued jobs, by a model, at b0f8b60. The successor rewrote `ckpt/state`. The old job came back and ran `mv ckpt ckpt.prev; mv ckpt.tmp ckpt`. The successor's bytes were then only under `ckpt.prev`.

## Cause

A rename checks only the takeovers of the inodes that it names.

## Fix

If a session that slept through a gap renames a directory, the leader first searches the whole tree for a successor's takeover (`meta/src/namespace/taken_trees.rs`). An earlier run of a Slurm job is refused without that.

Noting each takeover on the directories above was not built. Every create would pay for it, and a busy directory would soon forget the one that matters.

## Test

`an_old_job_cannot_swap_…` in `crates/node/tests/service/takeovers.rs`, and the test after it.

## Cost

Such a rename takes time in proportion to the tree, and changes in that tree wait for it. Not measured. A live job can be refused the rename too ([RQ1](RQ1-live-job-is-taken-for-an-old-one.md)).
