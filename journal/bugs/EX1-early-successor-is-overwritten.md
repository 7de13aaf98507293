# EX1. A successor that opens before the lapse is overwritten

Status: fixed

## How it showed

Independent testing of the documented limits, by a model, at e16078b. A node was cut off for 45 s. Its successor saved a checkpoint 5 s in, and the old descriptor later overwrote it.

## Cause

An open fenced only the writers that had lapsed already.

## Fix

An open for writing, or a truncate, waits until each other writer has been heard or has lapsed. See [requeued-jobs.md](../requeued-jobs.md).

## Test

`a_successor_that_comes_before_the_lapse_waits_for_it_and_fences` in `crates/node/tests/service/requeues.rs`.

## Cost

Beside a silent writer such a call waits for the rest of its lease. Beside n live ones it waits n × 250 µs and a round trip, and a truncate commits once more. Ranks of one Slurm step, or that began together, skip the wait. Not measured.
