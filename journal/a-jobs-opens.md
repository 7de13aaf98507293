# A job's truncates and opens, rank by rank

## The problem

With 16 ranks on each of 1,024 mounts, all had opened one file after 13.8 s with `O_TRUNC`, and after 12.4 s with an `ftruncate` each. A file for each rank took 8.8 s to make, and 6.0 s to open again.

**We guessed that the cuts were the cost, and were wrong.** The leader had served 28 more questions for each mount than for a plain open, but only about two truncates. A trace of one mount's requests showed the rest:

1. A rank writes as soon as its truncate returns. It is still running, so it takes the inode's lock ahead of the ranks that sleep on it.
2. That write made the kernel's size [far](far-size.md), because the file has parallel writers.
3. The next rank's truncate needs a near size. To lower it, the mount walked to the file twice and called `stat`: three requests to the leader and a measure, with the lock held.
4. That rank shared the first one's truncate, wrote at once, and so on.

So a node's ranks made 16 writes, 16 measures and 48 requests one after another. Earlier tests had a barrier after the truncates, or counted only cuts.

## Changes

Counts are for each mount, of 16 ranks of an ordinary user, on 4 or 8 mounts with six servers and untrusted clocks. Each is from two runs or more. All ran on three cores of a busy machine, so times say nothing.

| Change | What it removes | Before | After |
|---|---|--:|--:|
| A write leaves the size near while a resize waits for the lock (`size/state.rs`) | Confirmations and `Describe`s, with `ftruncate` | 28 to 45 | 10 to 12 |
| | The same with `O_TRUNC` | 27 to 49 | 14 to 19 |
| Such a write is answered early, and its caller held (`early_answers.rs`) | The writes that ran one by one | Not counted | |
| The request for a bar calls the roll itself | Requests for each truncate, one of them a commit | 6 | 4 |
| Witnesses of one cut take turns | Commits of a witness | One for each node that shared the cut | 1 |
| The first truncate waits for ranks that are still opening (`ops/neighbours.rs`) | Truncates, with `ftruncate` | 1.8 to 2 | 1 to 1.1 |
| | The same with `O_TRUNC` | 1.3 to 1.6 | 1.5 |
| Lookups and holds go in batches (`session/batches.rs`) | Lookups; commits, when each rank opens its own file. Simulated, with a slow network | 16; 16 | 3; 3 |
| Lookups that follow a listing fetch pages | Requests for 300 inodes whose leases were recalled. Simulated | 300 | 3 |
| One caller of each cohort follows the confirmations (`shared_rounds.rs`) | Wake-ups of the requests that wait | At each change of a round's phase | 1 |
| An open goes by the inode that the kernel's check has fetched | `Describe`s, for a rank that joins a file's writers | 2 | 1 |

Batches and the wait for neighbours act only after the service has taken 10 ms over a question. A batch can cost its caller a second round trip, which is a loss while the leader is idle.

`find` reads up to 100,000 names before it looks at any. A mount keeps 65,536 leases, so in a larger directory each `stat` asked the leader. A million entries were not timed again.

The cohorts made no difference that we could measure: a create cost the leader 240 to 268 µs before and after, and a lookup 93 to 124. With every process on three cores, callers arrive in step with the rounds, which they do not on a network.

## At full size

1,024 mounts and 128 servers, one run each, at `564ab3e3`. That lacks the last row above. The machines differ from day to day: the plain open, which these changes hardly touch, was a third quicker.

| Half; all ranks have opened, s | Before | After | Bar | Requests; commits, before | After |
|---|---|---|--:|---|---|
| One file, `O_CREAT` | 1.3; 3.2 and 2.0; 3.0 | 1.0; 2.2 and 1.5; 2.0 | 1.5 | 9,200; 3,400 | 8,500; 3,000 |
| `O_TRUNC` | 7.9; 13.8 | 2.2; 5.6 | 2.5 | 38,100; 9,400 | 20,800; 3,900 |
| An `ftruncate` each | 9.0; 12.4 | 2.7; 4.7 | 2.5 | 41,300; 9,100 | 17,800; 3,600 |
| For reading | 0.8; 1.6 | 1.4; 2.7 | | 11,300; 1,700 | 17,700; 1,800 |
| A file each, made | 8.4; 8.8 | 8.8; 9.0 | 3 | 51,300; 33,000 | 51,600; 32,800 |
| opened again | 4.7; 6.0 | 2.0; 2.4 | 1.5 | 42,100; 21,800 | 19,200; 5,400 |
| The leader is killed | 8.7; 10.0 | 9.0; 9.5 | 6 | | |
| A storage server leads | 6.6; 6.8 | 4.8; 5.6 | 3 | | |

No bar is met. The shared open for reading was slower, and sent six more requests for each mount. The read cache had become the default in between, and we did not trace which change did that.

## Not built, or not kept

| Option | Why not |
|---|---|
| No cut for a truncate that changes nothing; an extension beside other writers | Either must still stop a dead process's delayed write, as [before](cheap-truncates.md). A bar on the bytes beyond the new end alone would do, but is a new rule for the storage servers. A node now makes one or two truncates, and all nodes share the cuts. |
| Letting racing creates of one name find out together that they no longer conflict ([patch](a-jobs-opens.patch)) | By reading, each could wake all the others. With 1,024 clients the leader spent 680 and 980 µs on each without the patch, and 850 and 1,010 with it. It changes the queue that stops late changes, so it needs a gain that can be shown. |
| Reads from a snapshot, and fewer rows for a create | Applying is a fifth of the leader's CPU in a profile of creates, and its checks about a tenth. Sockets and the futures of requests are most of the rest. A request allocates and copies about 18 KB of those. No function has over 6%. |
| Fetching the name together with the directory's mode, for a create | It would save one request of four. The mount must read the path from its caller's memory, and an old "no such name" can unhook a directory that a neighbour has just made. |
| Holding closes back for longer while the service is slow | An open allows 0.5 s for a killed job's closes before it decides whom to fence. |
| Not committing the refusal that a `utimes` of an open file always gets | A repeat of that request could then be accepted beside the second attempt. It would save `tar` one commit of three. |
| Moving the lead to the voter with most to spare | See below. |

## The leader's death

The election took about 2.3 s. The rest has three parts, which one run each cannot separate.

- **The new leader is weaker.** Its voter has one thread, on a machine of two cores that were 85% busy or stolen. More threads would gain little there, and every other voter was on a machine like it.
- **It commits no open for writing until every mount has claimed its leases,** or for 3.7 s. Over 1% of requests took 2 to 4 s, which fits that, but the wait was not traced. A mount that distrusts its clocks has no term to outlast.
  The leader could skip those, if each lease's row said so. That would do nothing for physical machines.
- **The row "a storage server leads" measures more than that.** In the second run, the log shows that the leader sent its tables to a new voter for 5 s, as the dead one's successor. That voter was the busiest server of that job.

## What is left

- A file for each rank is still four requests, three of them in a row under the directory's lock. One process still waits for a commit, a write and its marks for each file. Only a delegation of the directory removes those.
- No test on a real mount counts the refreshes of ranks that write at once. One that took the least of five tries passed without the change too. A unit test has the rule.
- An `O_TRUNC` that comes apart from its open reaches its file by two walks from the mount's root, which are two more confirmations.
- A mount that may trace every process gets `O_TRUNC` within the open. Its first rank does not wait for the others, and none of this was measured there.
