# Usage counters

## The problem

Nobody could see who fills the file system without a walk. `du --inodes` took 24 s for 100,000 files, and quotas need the same
answer on every create. The counts must also be right after any crash, and file systems of formats 9 and 10 have none.

## The design

Each inode has a *charge* row, which records what it has added: its payer, its directory and its bytes. One function derives the
charge anew and moves the difference. It runs in the command that changes the inode, so no crash can split the two. It is
idempotent, so a hook that runs twice does no harm.

A directory's row also has the total of its subtree. A change walks up through the *charged* parents, and stops at a directory that
has no charge yet. That directory hands its whole total up when it is charged. So the sums hold in any order, and the first count
needs no rule about which side of its cursor a change falls on. It only visits every entry and every inode, and calls the same
function. A recount clears the tables and does the same.

| question | chosen | not chosen, and why (argued, not built) |
|---|---|---|
| Which directories have totals? | All, at a cost that grows with depth | Only marked ones, as with XFS projects: marking one needs a walk, and so does a rename across a mark. Totals that climb lazily, as in CephFS: a quota would lag, and `fsck` would have nothing exact to check. |
| Hard links | Once, in the directory that had the file first, while a name stays there | In every directory: totals would not add up, and a file's growth would cost up to 65,000 walks. In the directory with the lowest id: anyone's `ln` could move a charge. A recount does fall back on that. |
| A deleted file | Counts for its user and group while it is open | Until its burial, 2 to 4 s later: `rm old; write new` would fail at a full quota. |
| The trash | Against no account, in a total of its own for each user | Against the owner: a user over quota could not delete and go on. |
| Back pointers | Inode, directory and cookie | With the name: a third copy of every name. |
| `fsck` | The leader checks a frozen copy, a few thousand rows for each request | A walk by the client: its sums differ from the counters whenever anyone works. |

Sums have 128 bits, because enough huge files would overflow 64.

## Measurements

All are from a debug build, on 32 cores with a load average of about 50.

CPU time to apply commands on one voter, in microseconds for each of 20,000 files. Medians of three runs, taken in turn:

| | depth 3, no counters | depth 3 | depth 20, no counters | depth 20 |
|---|--:|--:|--:|--:|
| create | 11.2 | 13.6 | 9.7 | 18.8 |
| open, and close with new bytes | 11.2 | 14.0 | 10.2 | 20.0 |
| unlink and burial | 15.8 | 21.6 | 15.2 | 29.1 |

A create through a mount took 4.9 ms, so the counters add 0.2% at depth 20. They add no message and no sync.

With 100,000 files in 220 directories, on four servers, one run each:

| | time |
|---|--:|
| `usage`, by user, group or directory, through a mount or with the key | 9 to 24 ms |
| `path` | 10 to 18 ms |
| `fsck --usage` | 0.7 s |
| `fsck --recount` | 27 s |
| a create, median: before, during and after that recount | 5.0, 7 to 11, 4.8 ms |

A count visits 256 rows in a command, and then pauses for as long as the command took. So the commit's latency sets its pace. A
first count makes two passes over the files, and a recount four.

## What went wrong

- The first tables had numbers that snapshots and backups left out. The test of recovery passed anyway, because a leader that finds
  no counters counts again. The trash's test caught it.
- The first oracle for bytes added up what `stat` gives. That is at least one byte for a file whose size the service does not know,
  so it was off by one on the old fixtures. It now asks the storage servers.
- `usage` just after a `cp` showed the file with no bytes, because a mount gathers closes for 100 ms. It now sends them first.
