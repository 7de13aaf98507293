# RQ9. After an outage of all clients, a job's ranks shut one another out

Status: fixed

## How it showed

Independent testing of the fixes for requeued jobs, by a model, at b0f8b60. Three nodes were cut off for 26 s, and came back a second apart. Two ranks then got `EIO` for good: on a log, on renames, and on descriptors that they had kept open.

## Cause

The first rank's reopen asked the service only to be checked, but fenced the others' lapsed writers. And its children began in the others' gaps, so they counted as successors.

## Fix

A sleeper whose node writes the file already fences nobody. For 60 s after its own gap, a session's takeovers shut out nobody whose session is as old.

## Test

`ranks_that_slept_through_one_outage_…` in `crates/node/tests/service/takeovers.rs`.

## Cost

Outside Slurm, a successor that an old session starts in those 60 s looks like a rank ([EX17](EX17-old-job-looks-like-a-rank.md)). A node that is over 60 s later than the others is judged as after a lapse of its own ([RQ1](RQ1-live-job-is-taken-for-an-old-one.md)).
