# Fencing a requeued job's old self

## The problem

A mount was stopped for 22 s with a checkpoint open. After 19 s another mount opened the file with `O_TRUNC`, wrote it and synced it. The first then woke and wrote through its old descriptor, and the file
had the old job's bytes. A scheduler's requeue sets up exactly this, and SEMANTICS.md excused it: no server can tell that job from one that is meant to go on.

The servers cannot, but the metadata service can. It knows that the lease has lapsed, and that somebody else has taken the file over. Three things had to stay true: an ordinary open or write
gets no new message, an outage of the service stops no write, and a rank that is only paused carries on.

## Options

| option | verdict |
|---|---|
| Fail every descriptor at a lapse, as Lustre and CephFS evict a node | Kills a job for one long pause. Not built. |
| Use the truncate's generation as the fence, since cuts are already durable and inherited | A generation begins with a size, and an open that does not truncate has none to give. Not built. |
| New epochs, as for a lost lock | They stop only a writer that asks about its lease in each new epoch, which every write would then have to do in an outage. Not built. |
| A counter for each file. A refused client asks the service whether its open stands | A live rank that was idle at the fence must ask, perhaps an hour later and in an outage. A restore would also reuse numbers. Not built. |
| A fact for each lapsed lease | No live writer is ever refused. But a dead job of 1,024 nodes leaves 1,024 rows in each shard. Not built. |
| **A token that is a position in the service's history** | Chosen. Each renewal names the present position, so a live client already knows that it has outlasted the token. |

## What the model found

`testing/model/fencing.cc` has one old write, one successor, restarts with old disks, and a restore. Its largest configuration has 573,847 states.

- Storing the token on a quorum is not enough where three quorums need not meet. At 1+2 the old write is staged on b, the token reaches b and c, the successor stages on a and c, and the old write is then staged on a.
  Neither writer has heard of the other, so their clocks decide. A member therefore also stores the token of any write that it stages. Without that rule the model fails at 1+2 and passes at 2+2.
- The model's first failures were its own. It judged a quorum by its members' standing at the end, and not when they answered.

## Details that took a second try

- **A writer began as two rows of its own.** With 2,500 files open, a simulated voter's row log was 1.56 MB, against 1.30 MB with none. A writer is now a hold with one more row: 1.43 MB.
- **The sabotage that delivers no token was not caught at first.** The successor's own write raised the members' token. The scene now has the old job write first.
- **A job that has just been killed still looks live**, because closes are gathered for 100 ms. So an open that only other nodes' writers keep from fencing waits half a second first. That happens only on a file with a lapsed writer.
- **A restore forgets both writers and tokens.** So every older file counts as having a lapsed writer, once the old leases have run out. And a writer that is resumed after a restore is fenced by any token from the forgotten stretch.
  A live one can be fenced in error by that, if its own job's truncate made a token in the last seconds before the disaster.
- **Such a writer learns of its fence only when it writes.** A new descriptor joined it meanwhile, and was fenced with it (seed 111002665 with `--restores`, at 23290600). An open now asks the servers first, if the writer that it would join has been through a restore.

## Cost

A write carries two more bytes, and a member looks up one more row, in a table that is usually empty. An open for writing adds a row to its commit. Neither was timed.

There is one new message outside a lapse. If a node has a file open only to read, its first open for writing commits once, and so does that writer's last close if the reader stays.

## Silent writers, and the old job's other calls

This entry used to end with two limits: a successor that opens within the lease, and an old job that opens the file again or renames over it. Its proof assumed that no call may wait or be refused. They became EX1 and EX2.

**The roll call.** An open for writing or a truncate waits for a renewal from each other writer, or for its lapse. A challenge with a number would prove no more, since a node can be cut off just after any answer.
With n nodes opening at once, one call each would be n²/2 renewals. So a call starts after n × 250 µs, and any renewal serves all who wait for that node.

**Who is a successor?** None of these was timed. They were judged by the cases that they get wrong.

| rule | verdict |
|---|---|
| Refuse an old session every change after a lapse, as CephFS does | Kills a job for one pause. |
| Refuse it whatever another node took in the gap or later | A paused rank could not open the checkpoint that rank 0 made meanwhile. An old login shell could never again delete another node's output. |
| Go by the Slurm job alone | Protects nothing without Slurm. A launcher that copies its environment also gives a second launch the first one's ids. |
| Go by the taker's age alone | A standby worker that was running already would be overwritten. |
| **Job and age together, and an old taker's file may be joined but not discarded** | Chosen. `takeovers.rs` has the table. |

The sleeper is known by its session, because a script's `mv` is a new process. Each inode keeps up to six takeovers, and a rename hands them on, so that the successor's next checkpoints are covered too.
A first version had every open outside Slurm wait. `a_frozen_client_blocks_nobody_and_harms_nothing_when_it_wakes` showed the price: a short pause became a lapse, and the paused rank was fenced. Processes that began within 4 s of each other now count as one job.
It also made the row longer at each truncate, and stopped a full metadata node in `emptying_thousands_of_files_…`. While a voter is short of room, a new takeover now displaces an old one.

That version also stopped live jobs (RQ1, RQ2, RQ3, RQ7 and RQ9 in [bugs](bugs)). The wrong guess was that a stricter rule is always safe. Merging old takeovers made up successors, and lost restart counts too (RQ8), so an inode now forgets one instead.
Forgetting by spacing alone lost the successor's after about ten later sessions, in `an_old_job_can_change_nothing_…`. So one that has refused a sleeper is kept.

## Runs of a Slurm job

A restart count was first one more case in each inode's takeovers. That left open descriptors, directories, new names and forgotten takeovers to be closed one by one. But a requeue ends the whole run, so the service now keeps one row for each restarted job (`runs.rs`).

| how to stop the run's descriptors | verdict |
|---|---|
| Fence the node's writer, as after a lapse | It is shared, so another task that appends to the same log would fail (`successors-whole-node-stopped` in the model). |
| A writer for each job on a node | Sizes, quotas and permits all assume one. Not built. |
| Send the ended runs with each renewal | Every other way to learn a token would have to carry them too. Not built. |
| **A new token, about which each job's descriptors ask once** | Chosen. That one write needs the service, unlike those of a writer outside Slurm. |

An append has a descriptor of its own, which at first had no run. Only a trial on real mounts showed that, because the simulated test wrote before it appended.

No such rule exists without a restart count: [EX17](bugs/EX17-old-job-looks-like-a-rank.md#what-is-left) and [RQ1](bugs/RQ1-live-job-is-taken-for-an-old-one.md#what-is-left) have the arguments. So the cases by age stay.

Later work: [how the mount finds a caller's run](finding-a-callers-run.md), [fences by the silent writer's step](fencing-by-step.md), and [a command that ends a run](ending-runs.md).

## Who counts as a successor

These are the rules at disk format 13. [The manual](../docs/SEMANTICS.md#requeued-jobs) has their summary.

Within one run of a Slurm job, the step that last opened the file on the silent node decides:

| The caller | Waits for that node | Fences it after its lapse |
|---|---|---|
| Is in the same step, and its session began no more than 4 s after that open | No | Only by a truncate |
| Is in a later step | Yes | Yes, even beside live writers |
| Started within 4 s of the opener, and one of the two is in no step, like `mpirun`'s ranks on the first node | No | Only by a truncate |
| Is any other | Yes | Unless another writer is live |

A lapse alone fences nothing, so a paused rank of a live job keeps its descriptors. The service tells a successor from the job's other ranks like this:

| The process that took the file | The paused node's processes |
|---|---|
| Is in the same Slurm job step | Can do anything. |
| Is in the same run of a Slurm job, and is an earlier step, or either is the batch script | Can do anything. |
| Is in a session that was running already, and whose own node came back from a lapse in the last 60 s | Can do anything. |
| Was running already, and started within 4 s of them, as a job's ranks do | Can do anything, but must reopen a fenced file before setting its attributes. Its calls do not wait for them. |
| Started over 4 s after the node was last heard, or is [outside the mount's process namespace](../docs/SEMANTICS.md#where-the-kernels-caches-show-through) | Cannot change it. |
| Is any other that was running already | Can write and rename it. They can empty, replace or delete it, or set its attributes, only once one of them has renamed it or opened it for writing. |

A process that only opens the file, and fences nobody, counts as having started with its session. One that started during the lapse, or whose session did, also keeps what it takes later.
A file remembers six takers, and the first after each of 18 lapses. A mount that cannot see its callers refuses them only files that it had written, or that were fenced.

## What is left

- A node that returns before its lapse is a live writer, and its descriptors go on, unless Slurm has requeued their job.
- Outside Slurm, a successor that was running before the silence began looks like a rank. The old job may open its file without `O_TRUNC` and write it. If the two began together, only a lapse fences, and only descriptors.
- Outside Slurm, a rank that is the only one to have the file open when it is paused looks like an old job to a rank that began over 4 s apart from it. That rank's open waits for its lapse, and fences it.
- A file that the successor makes under a new name after the old node is back is covered only if the successor's process or session began in the gap, or Slurm counts the restart.
