# Leases, opens and locks

Timings are from a release build with 12 servers on one machine of 32 cores that was doing much else (load 100 to
300). Trust the ratios more than the figures.

## Opens are committed; only locks are in memory

An open must keep an unlinked file alive, through a failover too.

| Option | An open costs | The catch |
|---|---|---|
| In the leader's memory, reclaimed in a grace period | a read, 0.53 ms | An open whose reply crosses the client's reclaim is lost. Nothing can be buried during the grace. A new leader cannot tell whom to wait for before it grants a lock, so one dead client stalls every file. |
| A *hold* in the replicated tables | a commit, 2.9 ms | The commit. |

The first was weighed on paper, and priced by the read that it would need. We built the second. Burial is then a rule
of the state machine, and a new leader knows exactly who may have a lock on which file. The commit is seldom paid:
a create takes its hold in the same command, a client has one hold for all its descriptors on a file, and closes are
gathered for 100 ms and never waited for (0.05 to 0.15 commits for each small file).

A close can overtake an open that the client gave up on. It leaves a row that refuses the open.

## Locks are declared, not requested

"Lock" and "unlock" messages go wrong when they are retried: a late duplicate of an unlock frees a lock that was taken
since, and a cancel that crosses its grant has to put back whatever the owner had before. So a client sends its whole
claim on a file, with a serial, and the highest stands. Unlock, cancel, downgrade and reclaim are that one message, and
POSIX's splitting and joining of ranges is done on the client alone. The price is a message that grows with the
client's locks on the file, which are capped at 4,096.

A grant needs no proof of leadership. The next leader grants nothing on a file until each of its holders has declared,
and a client that has declared in one term ignores grants of earlier ones. A lock and an unlock together take 0.11 ms;
with 512 owners on 32 clients fighting for one range, a turn takes 0.17 ms. An append takes 4.5 ms, nearly all of it
the measure and the write.

Strict turns can deadlock programs that would otherwise run (A holds byte 0, B waits for 0 to 9, A wants byte 1). So an
owner that holds a lock on the file goes past the queue, and anyone else stands back for at most 2 s. Real deadlocks
are not detected.

## A holder that is only paused

A lease lapses after 15 s of the leader's ticks, each of which ends in a proof of leadership; so an outage of the
service costs no client its lease. The leader then fences the groups of the files that it may have locked, commits the
end of the lease, and only then grants again. The client checks its lease after each write has chosen its epoch. This
is the one place where a clock decides something: the client's must not stand still while the leader's runs.

While the service is down, I/O on a descriptor that holds a lock waits once the lease is in doubt. Other I/O goes on.

The tests in `crates/node/tests/service/{opens,locks}.rs` passed on 150 seeds. Breaking the code on purpose, with 30:

| Left out | Tests that fail |
|---|---|
| the fence | 1 |
| the client's check before a write | 1 |
| a new leader's wait for the holders | 3 |
| ignoring grants of an earlier term | none: this rule rests on argument alone |

## A truncate that outlives its lock

A fence stops a write, but not a committed truncate. With two members of a group down, the fence succeeded and the cut did not, so the lock
went to another while the cut was still to come. The obvious cure was for a lapse to wait for the cuts, as it does for the fence. But a
process that is killed in `ftruncate` gives up its lock with no lapse at all. So the wait is at the other end: the leader tells of a grant
only once the cuts that were committed before it are complete. The table of cuts is replicated, so a new leader needs nothing more.

It costs a grant one look in a table. The price is that `F_SETLK` can wait, while a group is down; `F_GETLK` does not. The first three tests in
`crates/node/tests/service/truncates.rs` lose the lock by a lapse, by a lapse under a new leader, and by an unlock. All failed before.

That left out a truncate that was proposed and not yet committed. A mount lets a killed caller go after 250 ms, and its lock passes on with no commit.
A storm of the audit met that once. With the voters' disks frozen for 1.2 s, the next holder had the lock after 0.26 s and lost its write, three times out of three.
The leader now notes each truncate as it arrives, and a grant waits for those before it: the lock came after 1.21 s, and the write stayed. An `O_CREAT|O_TRUNC` goes by
a name, so it holds up grants on every file, for one commit. To keep the dying process until its truncate is answered would be simpler, but it could then not be killed in an outage.
That left a truncate that is held up on its way to the leader while the unlock gets through on a new connection. A review then showed it, and
[the fix](late-calls.md) replaced this list.

## Many ranks open one file

512 creates from 32 library clients take 45 to 81 ms, and 72 to 98 ms if each truncates. Through 32 mounts the slowest
open took 0.8 to 2.1 s at a load of 250, and through 4 mounts 0.3 s (0.6 s truncating) at a load of 100. Through 2 mounts
it took up to 7 s, for the kernel holds the directory's lock over each creating lookup, so a mount's ranks go one by one.

The same lock made opens wait behind data: with 64 ranks on 4 mounts and links of 200 Mbit/s, the slowest open took 3.2
to 3.8 s, nearly the whole checkpoint. Two cures were built. Answering an open's second walk from its first gave 0.6 to
1.0 s in seven runs, and 3.5 and 4.7 s in two. Not measuring a file that has many writers gave 1.0 to 1.9 s, and up to
4.0 s at twice the load. The noise could not tell them apart, and we kept the second, which remembers no answers.

## Small files

A directory of 100,000 files is made in 6.1 s with 256 calls in flight, and listed through a mount in 0.24 s. The
library lists and measures 10,000 small files in 0.9 s, but `ls -l` takes 22 s: the kernel may cache nothing, so each
`lstat` is three linearizable reads and a measure, one after another. (It is now [one](small-files.md) and a measure.)

Reading under Raft's lease instead of by read-index, a change of one word, took `ls -l` of 1,000 files from 2.5-3.3 s to
0.75-1.1 s, and 512 opens on 2 mounts from 2.5-3.3 s to 1.5-2.1 s. It is not switched on: a clock would then decide what
every lookup sees, and the rule for a voter that restarts has not been checked against it.

## Wrong guesses

- That a truncate could be one request. Its deadline then covered the wait for the cut, and failed a truncate that was
  certain to happen. It is now a commit, with a deadline, and a wait, without.
- That a file could be buried by the command that takes its last name. The kernel looks up and opens in two requests, and
  retries only once, so a name that was being renamed over gave `ESTALE`. A file now stays in limbo for 2 to 4 s.
