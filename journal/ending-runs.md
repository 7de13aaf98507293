# Letting the scheduler end a run

## The problem

An old job and a paused rank can send the same requests at the same times ([EX17](bugs/EX17-old-job-looks-like-a-rank.md)). So can a first run's daemon and a login ([RQ11](bugs/RQ11-first-runs-daemon-joins-the-later-run.md)).
Only the scheduler knows which it is. `stripeline end-run` lets it say so.

## How to stop open descriptors

| option | verdict |
|---|---|
| Fence a file when somebody next opens it, as a later run does | Misses a standby that has the file open already, and adds work to every open. Not built. |
| Evict the run's nodes | Stops their other jobs, and needs the cluster's key. Not built. |
| Index the files by job | One more row in every open, for a rare command. Not built. |
| **Refuse the run, search the files that jobs are writing, and give each of this job's a token** | Chosen. Opens do one more lookup, and the descriptors' existing question about a new token does the rest. |

The order matters: a search before the refusal misses a file that is opened in between (`successors-listing-first` in the model).
The search reads a row for each file and job that is being written, 1,024 at a time. Each of the job's files costs two commits. A repetition costs one commit and the search, and no new token. None of this was timed.

The command waits for a silent writer's lease, since live writers must hear of a token before the servers do. To return sooner, it would have to skip that for nodes that hold only the ended run.

## Who may run it

Anybody can set Slurm's variables, so a run was already keyed by its uid. A user can therefore end only what their own processes could end by claiming a higher restart count. Root can end anybody's, which a prolog needs.
The request goes through the mount, so a compute node needs no key, and a squashed root is nobody. A run that is over cannot end its successor, because the command is one of its changes.

## Bounds

Slurm keeps a job's id when it requeues it, and later uses ids again. So every ending expires for runs that begin a day later.
`--job` at first spared the runs that start after the command, by the caller's clock, so that the job could be requeued. Independent testing by a model showed the cost: with Slurm's clock 30 s ahead, the command succeeded and ended nothing.
It now reads no clock, and ends later runs too. A requeue of a job that has been replaced would be its successor's rival anyway.
`--job` has no default cluster outside a job. The cluster is part of the id, and a wrong one would succeed and end nothing. For the same reason `--name` is refused inside a Slurm job, where Slurm's id wins: if the name won, a requeue would go unnoticed.

## Why the rules about ages stay

The command makes them needless only for a job that is always ended by it. The service cannot know that a site's prolog runs it, and most restarts outside Slurm have no prolog at all. Without those rules such sites would be less safe, so none was deleted.

## What is left

- It cannot end one step of a run. A script that calls `mpirun` in a loop does not know its steps' numbers. [Steps are fenced](fencing-by-step.md) only after a lapse.
- The storage servers do not note an ending, so a restore of the metadata can forget it.
- It was tested with Slurm's variables set by hand. Their names in a prolog are from Slurm's manual.
