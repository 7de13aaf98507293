# EX17. An old job that looks like a paused rank can overwrite its successor

Status: open

## How it showed

By reasoning while EX1 and EX2 were fixed, and then in simulated time.

## Cause

A paused rank of a live job must carry on, and these kinds of old job send the same requests. [requeued-jobs.md](../requeued-jobs.md#what-is-left) has the rules.

- Its node is heard again before its lease lapses. Its open descriptors are then those of a live writer.
- Its successor was running before the silence, and has no higher `SLURM_RESTART_COUNT`. The old job may then open the file without `O_TRUNC`. If the two began within 4 s of each other, it may do anything, and the successor does not wait for its lapse.
- Its successor is a new process in an older session, outside Slurm. It either rewrote a closed file in place, or came within 60 s of its own node's lapse.

An inode also keeps only six takeovers, so it can [forget the successor's](RQ7-merged-takeovers-cover-a-gap.md).

## What would fix it

Under Slurm, a later run could fence an earlier one's live writers. That needs a writer for each job on a node, where there is now one for the node. Without a job's identity, the only fix is to fail paused ranks too.

## Test

The two `known_bug_ex17_…` tests in `crates/node/tests/service/takeovers.rs`.
