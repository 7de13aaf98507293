# What a name costs

## The problem

The [cache of names](name-cache.md) had not been profiled. Counting requests and TCP segments for each file showed that:

- Python's `fstat` after each create asked the leader and then the file's group.
- A commit was followed by an empty append to each follower.
- A question that the cache could not answer polled five voters, and without trusted clocks seven witnesses as well.
- `rm` on a second node lost its own directory from the cache for half of its unlinks, because a recall kept even the changer from it.
- Each step of a truncate woke every waiting caller, and reread every pending truncate. With 4,096 files, a bar was asked for four times before it came.

## What was changed

Segments for each file, net of the idle rate, from one caller on 24 servers. Each figure is one run. The changes were measured together, so the last column shares the gain out by the requests that the leader counted.

| | before | after | why |
|---|--:|--:|---|
| create, `fstat`, write and close, with trusted clocks | 72 | 37 to 41 | A file is leased to its only writer, which knows its size. The news of a commit waits 20 ms for the next entry. |
| unlink, likewise | 28 to 35 | 18 to 22 | That news again. A changer keeps its lease. |
| the same create, without trusted clocks | 189 | 130 | Those, and the next row. |
| `stat`, likewise | 72 | 55 to 62 | One message to seven voters serves both polls. That makes 48, but a busy machine often missed the 20 ms and made the old polls too. |

A leader that trusts its clock also has a read lease of 50 ms. Raft's usual lease has the voters promise not to vote, which a restart or a hand-over breaks. Here the successor waits 65 ms instead, and the voters know nothing of it.

The only writer's lease first made two things slower, on 64 mounts:

- **Reads fell from 5,300 files a second to 2,500.** Holds were taken ahead in order of file id, and a mount's own files now lay between the ones that it read. They now go by the directory.
- **Removals fell from 4,500 to 3,400,** because each recalled its file from the maker. One recall now takes all that the maker has written.

It also means that a writer which dies delays the first change of its file by a term.

## Figures

Files a second on a quiet virtual machine of 32 cores, with 64 servers and 64 mounts on loopback, by the steps of `bench/score.py`. Each is the median of three runs, in turn with `60e3e56`, and has the worst in brackets.
The new build is `090dda89`, so it also has that day's work on the servers and on the mount's threads.

| | make | list | read | stat again | remove |
|---|--:|--:|--:|--:|--:|
| 64 callers: `60e3e56` | 613 (604) | 3,374 (3,055) | 572 (559) | 4,035 (3,593) | 2,637 (2,602) |
| new | 1,147 (1,067) | 6,683 (6,283) | 2,286 (1,737) | 9,356 (9,079) | 3,202 (3,111) |
| with `--trust-clocks` | 2,125 (2,088) | 43,852 (33,250) | 6,702 (6,170) | 78,803 (72,804) | 4,844 (4,385) |
| one caller: `60e3e56` | 45 (43) | 182 (169) | 43 (41) | 200 (196) | 128 (124) |
| new | 110 (96) | 370 (336) | 128 (113) | 399 (391) | 205 (204) |
| with `--trust-clocks` | 197 (194) | 5,823 (5,407) | 464 (457) | 8,341 (6,842) | 465 (453) |

With trusted clocks, overwriting 1,024 files took 0.9 to 1.0 s. Before these changes it took 1.4 to 1.6 s, in another session on such a machine. A checkpoint of 0.11 s took 0.21 to 0.31 s beside it.
A million `stat`s and opens by 4,096 ranks took 12.9 s in one run, nearly all of it in FUSE's round trips. 256 ranks opened one new file in 0.07 s, as before, but once in 0.31 s.

A commit still takes about 2 ms where a sync takes 0.1. Its profile is flat: no function of ours has 1%. With `meta --threads 1`, one run halved the leader's CPU and removed 6,529 files a second.
The default stays at four, because a leader under a large job was not measured with one.

## Lifetimes in the kernel

Listings and a job's start need the kernel to answer by itself. These were worked out from memory of Linux's `fs/fuse`, and none was built.

| option | why not |
|---|---|
| Void all names with `FUSE_NOTIFY_INC_EPOCH` | It takes no lock, but the kernel then treats each name as wrong, and detaches what is mounted on it. |
| A lifetime for a closed file's attributes | A `stat` checks the lifetime and then reads the size, with no lock. If an open makes the size [far](far-size.md) in between, it shows that. |
| Lifetimes for names, behind their directory's attributes | The most promising. The kernel checks a directory's mode before each step, so a recall need only expire that, and the mount can hold the next `GETATTR` until the names are right. But that `GETATTR` may come from a caller that has the directory's lock, which correcting a name needs. Waiting the lifetime out instead is exact only once each reply is known to have been taken in. A thread's next request shows that, but there may be none. |

Without trusted clocks a path still costs one confirmation for each inode, of about 0.8 ms. Seven servers are the fewest that exclude a restore, so only fewer confirmations would help.

## Not settled

On a heavily loaded machine, formatting 256 servers took 96 s, and the leader lost office five times. The cause was not traced, and no name operation was counted at that size.
