# RQ3. After a lapse, a mount in a container refuses new callers too

Status: open

## How it showed

Independent testing of the fixes for requeued jobs, by a model, at b0f8b60. A mount in its own process namespace was cut off for 26 s while another node made a file. No process could then rewrite or delete that through the mount, not even a new job.

## Cause

The mount cannot see when a caller began, so each has slept through every gap.

## What is fixed

Such a caller is checked only on a file that its mount had taken before the gap ended, or that has been fenced since the gap began.

## What is left

On those files a new caller still looks like the old job, until the mount restarts. A time limit would let a job with rare checkpoints overwrite its successor, so there is none.
The kernel gives such a mount only the caller's uid and gid, which a requeue keeps. So the old job's request and the new one's are the same, and we keep the bytes.

We tried letting every such caller through. The new job then worked, and the old one changed its successor's file (`an_unseen_caller_…`). That was undone.

## Test

`an_unseen_caller_…` and `known_bug_rq3_…` in `crates/node/tests/service/takeovers.rs`.

## Cost

An old job on such a mount can change a file that its successor made anew.

**Second reading, by a model.** Agreed. The requests are the same, and the choice keeps the bytes.
