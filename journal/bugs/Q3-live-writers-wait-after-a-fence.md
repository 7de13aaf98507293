# Q3. Live writers wait for the metadata service just after a fence

Status: open. It costs time, and no answer is wrong

## How it showed

By reading.

## Cause

A writer takes a new fencing token only once a renewal has shown that its lease outlasted it ([requeued-jobs.md](../requeued-jobs.md)). Renewals are 4 s apart.
If the service goes down in between, a live writer cannot tell that it is not the one which was fenced.

## Fix

None. The truncate could wait for a renewal from each live writer, which would add up to 4 s to every requeue.

## Test

`known_bug_q3_…` in `node/tests/service/requeues.rs`.
