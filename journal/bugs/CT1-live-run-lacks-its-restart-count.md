# CT1. A requeued job's process gets `EIO` if it lacks `SLURM_RESTART_COUNT`

Status: open

## Who found it

Independent testing of the clients and connectors, by a model, at e7a6d55.

## How it showed

With the variables set by hand, such a process could change nothing, and the batch script fenced its descriptors.

## Cause

A missing count was taken for the first run.

## Fix

A process that joined the job after the latest run's first changer now belongs to that run. One that joined before it still looks like the first run, and is refused.

## Test

[`ct1.py`](../../testing/scenes/tests/ct1.py).
