# OP1. A recovery that was never used rolls a healthy cluster back

Status: fixed

Found by independent testing of the operator's tools, by a model, at e16078b.

## How it showed

`recover` was run on one node, which stayed off. The old voters came back, or another node was recovered, and jobs went on. When the first node was started, every name went back to the time of its recovery.

## Cause

The latest recovery supersedes all other voters. Only the command checked that no quorum lived, and the node did not when it started.

## Fix

`recover` leaves a note, and the node checks again before it tells anyone of the recovery. If a leader answers, the node puts its recovered voter aside and joins as an empty one. If none does and the recovery is over 15 minutes old, the node refuses to start, since the whole cluster may just be restarting.

We did not compare the others' progress with what the command saw. A voter that was silent then may be further on without having served since, and the runbook lets it be started as it is. So one case remains, [RS1](RS1-unused-recovery-meets-no-leader.md): within those 15 minutes the service comes back, is stopped or cut off again, and the recovered node starts.

## Test

`a_recovery_that_was_never_used_takes_no_name_from_a_service_that_has_gone_on`, in `cli/tests/cluster/recovery.rs`, and a unit test in `node/src/recovery/unused.rs`.

## Cost

The first start waits up to 3 s for each wave of nodes that do not answer. An operator who takes longer than 15 minutes runs `recover` again.
