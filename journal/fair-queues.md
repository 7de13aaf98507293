# Fair queues at the leader

## The problem

The leader served [32 requests of each user](permissions.md#shares) at once, across the whole cluster. That protects other users, but it caps a job at 32 commits for each round of the log: 1,600 a second if a commit takes 20 ms, as it does beside a checkpoint.
Root has no limit, so benchmarks that ran as root hid it.

## The options

| design | a job alone | another user's request waits behind | |
|---|---|---|---|
| 32 for each user | 32 in progress | 32 | Before |
| 1,024 for each user | 1,024 | 1,024, every time. With no limit at the leader it was measured at 919 | Not built |
| One pool, with users served in turn | The pool | The whole pool, because the wait is in the log, after admission | Not built |
| **A limit that follows the least demanding other user** | 1,024 | 1,024 for the first request, and then 32 | Kept |

A user counts as active between one request and the next, or else a flood would refill the log in each gap. That ends after a second, or after 2,048 requests of others. With time alone, one `stat` a second would hold a job at 32 for good.
Bars for truncates had the same limit, and use the same queue.

## Figures

On simulated machines with a steady delay of 20 ms, 32 clients made 512 directories at once. Root took 150 ms. With the limit of 32 a user took 1,168 ms, and the test now requires less than twice root's time.
The rate on real machines was not measured, so the target of 95% of root's rate is not shown. The test of a flood beside another user's creates passes unchanged.

## What is left

While another user makes one request after another, a job is back at 32, and so no faster than before. Bounding the wait by measured time, and not by a count, would do better where commits are slow and the leader is idle.
A client still sends at most 32 requests of one user at once, which binds only on nodes with more ranks than that.
