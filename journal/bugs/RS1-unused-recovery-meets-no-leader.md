# RS1. An unused recovery takes over while the service has no leader

Status: fixed

Found by independent testing of the fixes for restores, by a model, at b0f8b60.

## How it showed

`recover` was run on a node that stayed off, and the old voters came back and served. Within 15 minutes the node started, while their leader was killed or paused. A `mkdir`, a new file's name and a rename were undone.

## Cause

[OP1](OP1-unused-recovery-takes-over.md)'s fix looked for a leader once, and took over if none answered.

## Fix

Each storage server notes on disk when it last got a new leader. If that, or a server's backup, is from after the recovery, the node waits up to 2 minutes for a leader to join, and otherwise refuses to start.

The node tells nobody of its recovery until the silent voters are no majority, or over half of the servers answer. So it hears from a server that such a leader had. With no answer at all, it waits for good.
Unless `--from` named the backup, it also gives a quorum of old voters 30 s to elect a leader, which needs no clock. With `--from` that would lose the recovery whenever all nodes start together.

At first the node also went on once too few servers had answered for 30 s, because a [salvage](../../docs/RUNBOOK.md#most-servers-are-gone-for-good) begins just so. But those may all have been off while the old voters served.
Nothing tells the two apart, so it now waits unless the operator gave `recover --without-servers`.
It also compared the servers' notes with its own clock, and missed those of servers whose clocks were behind. Each server now gives the time of day with its note, and only ages are compared.

Having each server refuse a recovery that is older than its last leader was reasoned through, and not built. The servers that had followed it could not go back, and one wrong clock would then leave neither side able to serve.

## Test

In `cli/tests/cluster/recovery.rs`, the tests named `a_recovery_that_was_never_used_takes_no_name_…`. In `node`, `a_servers_last_leader_is_dated_by_its_own_clock`.

## Cost

A recovered node does not listen until a few servers run, and can start 30 s later. If half of them are gone or have moved, `recover` needs `--without-servers`.
A backup from a leader whose clock was ahead can have a good recovery refused, and `recover` must be run again. Each server replaces one small file at each change of leader. Not measured.
