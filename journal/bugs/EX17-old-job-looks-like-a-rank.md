# EX17. An old job that looks like a paused rank can overwrite its successor

Status: open

## How it showed

By reasoning while EX1 and EX2 were fixed, and then in simulated time.

## Cause

A paused rank of a live job must carry on, and some old jobs send the same requests. [requeued-jobs.md](../requeued-jobs.md) has the rules.

## What is fixed

A job that Slurm has requeued is now told exactly, with or without a lapse (`meta/src/namespace/runs.rs`). The later run's first change ends the earlier runs for every inode, and its open or truncate of a file fences their descriptors on it. Other jobs' descriptors on the same node go on.

A scheduler or a script can also say that a run is over, with [`end-run`](../ending-runs.md). That stops the first three cases below. The bug stays open for jobs that do not use it, and for one step of a run.

## What is left

These old jobs get through, if the successor has neither a later `SLURM_JOB_START_TIME` nor a higher `SLURM_RESTART_COUNT`, or the mount cannot read it:

- Its node is heard again before its lease lapses.
- Its successor was running before the silence. The old job may then open the file without `O_TRUNC`. If the two began within 4 s of each other, it may do anything.
- Its successor is a new process in an older session. It either rewrote a closed file in place, or came within 60 s of its own node's lapse.
- Its mount cannot see it, and has been restarted.

No rule can stop those and spare live jobs. Take any such history, and call the successor a rank of the same job, a worker that joined it, or in the last case call the old job a new one.
Every process starts at the same time and makes the same calls, and every message is delayed alike. Only the scheduler's intention differs, and that reaches no node.
So a rule that refuses the old job's write, or makes it wait for good, does the same to the live job. In the first case that would fail every job which is joined during a pause of a few seconds. A program can state the intention with a lock.

For the standby, we tried refusing a sleeper every file that a running process took in its gap. That stopped a paused rank and a paused script of a live job (`a_paused_rank_joins_…`, `a_paused_script_goes_on_…`), and was undone.
Under Slurm, start times now tell the runs apart without a count too ([RN2](RN2-run-with-no-count-ends-nothing.md)).

## Forgotten takeovers

An inode kept only six takeovers, so it could [forget the successor's](RQ7-merged-takeovers-cover-a-gap.md) before the old job's first try. The service now remembers when leases lapsed (`meta/src/namespace/lapses.rs`).
For each lapse, an inode also keeps the first of its takers that began after the node fell silent. If any began in that gap, that one did.

It keeps 18 of those, and the service keeps a lapse for 90 days. A takeover can still be forgotten beyond those bounds, while a voter is short of room, or if that first taker belongs to the sleeper's own Slurm run.
Some bound must exist, because a node can return after any time. To refuse whatever a forgotten takeover might forbid is RQ7 again: it shuts every session that has ever slept out of every busy file.

## Test

In `crates/node/tests/service/takeovers.rs`, `a_later_run_fences_…` and the three `an_earlier_run…`. `a_successor_is_not_forgotten_…` has the forgotten takeover. The two `known_bug_ex17_…` have what is left.

## Cost

Under Slurm, a file that is being written has one more row. A run's first open of a file that its node writes already costs a commit. Every open for writing reads the caller's environment.
After a file has been fenced, each job's next write there asks the service once for each node, and so waits during an outage. A busy file's row of takeovers can be four times as long. None of this was measured.

**Second reading, by a model.** Agreed. The two histories differ in nothing that a node sees, and a refusal would fail live jobs in every short pause.
