# LC3. A rerun that looks like one of the dead run's ranks leaves the stream's tail lost

Status: open

Found in independent testing, by a model, on real processes.

## How it shows

A node dies under a stream, and the job is run again at once over the same file. All its writes, syncs and closes succeed, and every byte reads back.
But the dead stream's claim past the end stays open. The file had a size of 4,194,304 for 3,978,471, its tail gave `EIO`, and so did its rename. A later rerun or a truncate repairs it.

## Cause

Only a [successor](../claims.md#a-rerun-over-lost-claims) ends a dead stream, and that is a descriptor that was opened after the holder was fenced.
A process that began within 4 s of the file's last sole writer, and no more than 2 s after that one's open, [counts as a fellow rank](../requeued-jobs.md#who-counts-as-a-successor). Its open does not wait for the silent node's lease to lapse, and so fences nobody.
By the same rules, a rerun within the same Slurm step should do it too. That was not tried.

| First run | Rounds with a lost tail | Fences in the leader's log |
|---|---|---|
| Killed about 1 s after its open | 3 of 7 | None during the reruns that failed |
| Killed 6 s later | 0 of 6 | 79, for 60 files |

The other four rounds passed because the dead mount's lease had [lapsed early](../killed-mounts.md). It does not if the mount has lately served `stripeline run`, which probably explains why every second round failed.

We first suspected ranks that sync together, a compaction that hides whose bytes it repeats, and the `fallocate` and the backward order of the first run. The test has none of them.

## Fix

None has been tried. If any writer could end the stream, a surviving rank would turn a dead neighbour's lost writes into zeros (`claims-rerun-without-token`).
If every open waited for a silent writer, one paused rank would hold up its job's other ranks, and be fenced by them.

## Test

`known_bug_lc3_a_rerun_that_starts_together_with_the_dead_run_ends_with_a_sound_file` in `crates/node/tests/service/streams/reruns.rs`. The same rerun passes beside it when it starts 4 s later.
