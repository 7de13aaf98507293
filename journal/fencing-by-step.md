# Judging a fence by the silent writer's step

## The problem

An open asked whether its caller was in the step of the file's last *sole* writer. If so it neither waited for silent writers nor fenced them. That is the wrong process to ask about, and "no step" counted as a step.
Under `mpirun` the sole writer is rank 0, a child of the batch script. So the next launch's rank 0 passed for it ([PC3](bugs/PC3-relaunch-fences-nobody.md)), and a rank in the silent writer's own step did not ([PC4](bugs/PC4-own-step-fences-a-rank.md)).
An append fenced too ([PC5](bugs/PC5-append-fences.md)). The rules are now in `meta/src/namespace/openers.rs`.

## What to store

| option | verdict |
|---|---|
| The set of steps in each job's row | Does not say which node is in which step. Not built. |
| A row for each hold | A step's first open on a node that writes the file already uses a hold that is closed at once. Not built. |
| Every opener of each node's writer | Grows with each step while a script keeps the file open, and an old entry would fence a live rank. Not built. |
| The last opener, by file and lease | Each of 1,024 nodes' opens would read every other's row. Not built. |
| **The last opener, by file, step and lease** | Chosen. An earlier opener on the same node was live beside the last, so no fence could have parted them. A rank reads only other steps' rows. |

An open in a job adds one row to its commit. A node that has the file open asks once more for each new step, and never for each rank. An opener with no step reads a row for each writer, so a job whose ranks all lack steps reads n²/2 rows. None of this was timed.

The rules apply only under a new command (`SignedCommand`), so older logs keep their effect. Writers from before an upgrade have no row, and the old rule judges them, as it does other jobs' writers.

## Appends

"An append fences nobody" loses data if that is all that changes. The append used to fence. Now it leaves a live writer, which keeps the real successor from fencing, and a successor on the same node joins that writer without asking.
So a writer that only appends does not count as live, and its node asks again for the first open that can do more. The model fails without either (`successors-appender-spares`, `successors-without-asking-again`).

What is given up: a successor that only ever appends no longer stops its predecessor's descriptors, unless it is a later run of the same Slurm job. [`end-run`](ending-runs.md) does. The same holds if it clears `O_APPEND` with `fcntl`.
A dead node's writer also stays listed until some open or truncate fences it, and until then a node's open for appending costs two commits.

## What the model found

Scene 3 of `testing/model/successors.cc` has 75 states. With the old rule it fails both ways, as PC3 and PC4 did. It needs the later step's fence beside live writers as soon as one rank of the old launch lingers on a node that answers.

On simulated hosts, the old rules fail four of the seven tests in `crates/node/tests/service/job_steps.rs`. Counting an appender as live fails a fifth.

## What is left

- Rank 0 has no step, so the existing rule for processes that began within 4 s of each other still says whether it belongs to the silent writer's launch. A rank 0 that began further from its ranks waits for a paused one, and fences it if no other writer is live.
- A process of the same step in a newer session counts as a second launch, as it did before, because some launchers copy their own step to the ranks.
- Beside a lingering rank, only the new launch's ranks with a step fence. Rank 0's writes before that are not protected.
- Two steps that share a file on purpose are taken for two launches, if the earlier one's node lapses.
- An earlier step whose node is heard before its lapse goes on, as in [EX17](bugs/EX17-old-job-looks-like-a-rank.md).
