# CT2. An earlier Slurm run replaces its successor's checkpoint from a new session

Status: fixed

## Who found it

Independent testing of the clients and connectors, by a model, at e7a6d55.

## How it showed

Its `setsid mv tmp checkpoint` succeeded after the later run had synced. 2 of 2 runs.

## Cause

Every session that began after the restart was exempt, for the sake of logins.

## Fix

A lower restart count now decides. A caller with none is dated by its oldest ancestor in the job, so only a first run's daemon that has left its parents still escapes ([RQ11](RQ11-first-runs-daemon-joins-the-later-run.md)). Each change in a job reads its ancestors' environments. That cost was not measured.

## Test

[`ct2.py`](../../testing/scenes/tests/ct2.py).
