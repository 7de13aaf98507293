# Small files

Unpacking, building, `git clone` and `ls -l` were many times slower than on MooseFS. No clock may decide what a reader
sees, so the kernel can cache nothing. `git show 60e3e56:docs/CONFORMANCE.md` has the times. The machine was
too busy for fine timing, so the choices below were made by counting.

## Where the trips went

A trace of the kernel's requests showed that it asks for each directory's attributes before each lookup, and again before
it makes or removes a name. Questions to the service, one after another, for a path of d names:

| | before | now |
|---|---|---|
| `stat`, `open` | d + 1 | 1 |
| create | d + 3 | 1 |
| `unlink`, `mkdir` | d + 2 | 1 |
| the whole of `bench/everyday`, with 2,000 files | 71,683 | 31,276 |

A call that makes or removes a name in the very directory where its walk began takes two. That single question was [later given up](bugs/D71-repeated-call-sees-an-old-directory.md),
and each of these calls now takes d + 1. `mounted/walks.rs` pins that.

## One request for a call

Whatever the service says after a system call has begun is fresh enough for that call. So the mount reads the path from
the caller's memory, and fetches all its steps at once (`fuse/src/kernel/dentry/prefetch.rs`). These were weighed on paper, and not built:

| Option | Questions for a `stat` | Why not |
|---|---|---|
| The mount checks permissions, and the kernel stops asking | d | It would need each caller's groups and capabilities, and a slip is a hole. |
| Guess the path from the thread's last one | 2 | A new name always misses, and two calls cannot be told apart. |
| Cache names, and ask once in each call what has changed | 1 or 2 | The service must keep a log of changes, and it gains nothing over reading the path. |
| Leases on directories | 0 | See below. |

The kernel does not say where one call ends. Three things that we first overlooked:

- **A call's arguments do not identify it.** Programs reuse one buffer for many paths, so the path is compared too.
- **A repeated call is alike in everything**, but it begins where it began before. That inode is always fetched afresh, even if
  the path comes back to it, as `../a` does from `a`. Each of these two rules has a test that fails without it.
- **The kernel shares what one caller is told.** An old "no such name" would unhook a directory that another process has just
  made. Hence `fuse/src/kernel/dentry/invalidation.rs`. That race is from reading the kernel's rules: we have not seen it happen.

A fourth came later. A call may be repeated to the letter from another directory, which lay on its path the time before, with no
request in between: that takes `dup2` or `chdir`. A user was let through a directory that had just been closed to them. So for a
relative path the mount also looks at where it starts, with one `statx` that asks nobody. We could not see the cost: old and new in turn,
medians of 777 and 801, 1,115 and 1,084, 1,903 and 1,097 µs for a `stat` three steps deep (load average about 75). Using each answer only
once would need no look, but would not do: an `O_PATH` open leaves its last one unused. A link outside the mount that is pointed further down still fools it.
So did a start that was moved there and back, and a path that was rewritten and restored, so a walk [no longer reuses attributes](bugs/D71-repeated-call-sees-an-old-directory.md).

A read of another process's memory can wait for a page fault, even one on this mount. So at most half of the threads that take
requests do it at once. A mount that may not trace its callers takes two trips for each name.

## A cheaper proof of leadership

Raft's read-index sends a heartbeat to every voter, through the core task at each end. The leader now asks the two
quickest of four for their stored votes, and falls back on Raft if that fails (`consensus/src/read_index.rs`). No clock is trusted.
With the count of answers broken on purpose, `a_leader_that_is_cut_off_answers_nothing` fails. The rule that a voter in doubt does
not answer rests on argument: in our tests the old leader's tenure ends before it could matter.

## Smaller things

- Most requests are now answered from the route, so they are answered on the thread that took them. Over `ls -l` of 2,000 files the
  mount's threads slept 37,000 to 38,000 times, against 55,000 to 61,000 (three runs each, in turn).
- A read that crossed the end of the file looked up, measured, and looked up again. If the records end exactly at the size, with
  no truncate between, the first lookup stands.
- `chmod` and `chown` of an open file measure it while they commit.
- Wrong guess: that group commit held small writes back. A change that somebody waits for is written at once.

## What each call costs

Traced, `git clone` spent two thirds of its time on the mount in 5,616 reads, and `configure` over half in reads and writes. So names are no longer
the bottleneck, and what remains is a chain of trips that the promises ask for. At 8+2, with five voters:

| Call | Trips, one after another | Of those, with a sync |
|---|---|---|
| `stat` | 3: the leader, two voters, the size | 0 |
| create | 4: the leader and two voters, for the question and then the commit | 1, on five voters |
| first `open` | 5: a `stat` and a commit | 1 |
| `write` | 1 | 1, on ten servers |
| `read` | 1, or 2 if the record is not yet marked | 0, unless a member has other changes to sync |
| `close` | 0 | 0 |
| `unlink` | 5: the kernel's lookup is a `stat` | 1 |
| `open` with `O_TRUNC`, of a file that exists | a `stat`, a commit, the cut to every group, and a commit | 3 |

Three changes shortened them (9634582 and 970373b):

- **Four members are asked for a small file's size,** not ten: a read quorum and a spare, so that one slow member costs nothing. All are asked if that
  leaves a doubt, or if this client's own marks are still on their way.
- **A read that passes the known end of a small file measures it meanwhile,** not afterwards. The measure need only begin after the read did.
- **Small batches overwrite zeros** in the log: see [storage-engine.md](storage-engine.md#zeros-ahead-of-small-batches).

Median microseconds of 300 calls, taken in turn on three clusters of 12 servers, in two runs at a load of about 120:

| | before | the first two | all three |
|---|---|---|---|
| `stat` | 1,606 and 2,080 | 1,392 and 1,488 | 1,397 and 1,522 |
| `read` of a whole file | 1,099 and 1,903 | 815 and 1,555 | 819 and 1,568 |
| `read` at the end | 806 and 1,168 | 578 and 714 | 568 and 753 |
| first `write` | 3,373 and 6,141 | 3,260 and 5,924 | 3,095 and 5,122 |
| create | 3,845 and 6,140 | 3,957 and 6,378 | 3,749 and 5,916 |

In `bench/everyday` that came to 7 to 16% for making 10,000 files, and elsewhere was mostly within the noise. A checkpoint of 16 slabs of 32 MiB, on links of
200 Mbit/s, took a median of 2.61 s before and 2.60 s after (12 runs each, in turn, on three pairs of clusters). An earlier three runs on one pair, whose builds differed in other ways too, had the new 10 to 14% slower.

## What is left

Measuring while the question is out would save one trip of a `stat`'s three. It needs the layouts from a listing, which would slow every listing, and was not built.

A truncate goes to every group, even for a small file. With 12 servers one took 25 to 30 ms, and 45 ms of their processor time. To send it to the first group
alone would be a new rule, for the file may spill meanwhile.

A first open is a commit, each `write` waits for disks, and each `read` is a trip: the clone makes about 5,600 reads and 900 writes.

Leases on directories would remove the one question that is left, and nothing else. To spare the measure they would have to
cover files, and be recalled by every open for writing. And a holder that is frozen cannot be recalled: a rename, or the create of
a checkpoint, would wait 15 s for its lease to lapse because somebody once listed that directory. After that only the
holder's clock would keep it from giving stale names. We did not build them.
