# Each user's share of a port and of a mount

**The problem.** Every budget was common to all. A review showed that 36 connections which sent 18 bytes a second stalled every large
write, and that one user could take all 16,384 locks of a mount, so that other users' `flock` and `>>` failed. Parked writes and log lines had no bound.

**Slow senders.** A minimum rate cannot be the cure. 512 honest clients of a server at 200 Mbit/s get 48 KB/s each, and an attacker
can send as fast as that. So the cure is a share: a guest is charged to its user, and daemons and mounts have budgets of their own. A
small minimum (1 KiB in 10 s) remains, so that a connection which only drips is dropped and its user is counted. The test drips at
4 KB/s, which is never dropped; with one budget for all, another user's request then never gets in.

Each share also counts against a total for all guests. Shares with no total would resist any number of attackers, but bound nothing.

**Strangers.** The oldest unfinished handshake used to give way, so a fast flood pushed out real callers. Now the machine with the most loses
its oldest, and a connection is counted apart once its hello is valid. A flood from a caller's own machine can still win between
`connect` and the hello; the caller then dials again.

**Locks.** A fixed quota, such as a quarter, lets four users take everything. Instead a user may hold as many as are still free, which is
the dynamic threshold of shared-buffer switches (Choudhury and Hahne). One user gets half, and it takes about fourteen to leave none.
The same holds on each file, so that a reader of a common file cannot stop appends to it.

**Parked writes.** Past the bound a write fails, with `ENOBUFS`. To wait instead would block the threads that read from the kernel, for everyone.

**Log lines.** One bucket for the whole process would let a flood of one message hide all others, so each statement has its own.

**Not done.** Processor time and bandwidth are not shared out. A thread that reads from the kernel still waits for its user's write budget
while that budget moves, so a user who has many slow writes waiting delays others on that node.

Each test in `hostile_peers.rs` and `mounted/hoarders.rs` was seen to fail with the limits and checks taken out.

## The limits

| | limit |
|---|---|
| All connections | 65,536, or three quarters of the daemon's limit on open files if that is less |
| Connections that have not proved the key | 1,024, for 10 s each. The machine with the most loses its oldest; those with a valid hello are counted apart. |
| One message | 4 MiB of head and 40 MiB of bulk, checked before anything is allocated |
| One connection | 16 MiB of requests, unless it is one request; 4 MiB of file data in replies |
| A peer that moves less than 1 KiB in 10 s, in the middle of a request or with replies waiting | dropped; after 5 s if others wait for its memory |
| Log lines, in daemons and mounts | 300 at once from each statement, then one a second. A line says how many were left out. |

Guests are charged to their user: the uid that the mount wrote into the credential, on whichever node. Daemons and mounts have
budgets that no guest can touch.

| at each daemon | one user's guests | all guests | daemons and mounts | past the limit |
|---|---|---|---|---|
| Connections | an eighth: 8,192 | three quarters | the rest | refused, with an error that says why |
| Requests in progress | 32 MiB | 512 MiB | 64 MiB; 16 MiB each for metadata and Raft | wait |
| File data in replies | 16 MiB | 256 MiB | 32 MiB | wait |
| All unsent replies | 64 MiB | | 5 MiB a connection | a guest's connection is dropped |

A metadata request that waits, as for a lock, leaves its budget after 100 ms, so that no number of waiters keeps a renewal or an unlock
from being read. A connection with more than 65,536 of those is dropped.

At a mount:

| | one user | all users | past the limit |
|---|---|---|---|
| Locks, held or awaited | fewer than are left for others: 8,192, and 2,048 on one file | 16,384, and 4,096 on one file | `ENOLCK` |
| Open files | 131,072 | | `ENFILE` |
| Writes in progress | 72 MiB; a quarter while another user writes | 54 MiB; 108 while the first user's larger share drains | wait |
| Reads in progress | 64 MiB; a quarter while another user reads | 48 MiB; 96 likewise | wait |
| Writes of mapped pages | 64 under way | about 128 MiB that wait in memory | the kernel slows the stores down |
| Writes that wait in `/var/tmp` while the cluster is stuck or the mount is shared, each counted as at least 1 MiB | 2 GiB | 4 GiB | `ENOBUFS` |

Three users whose calls are stuck can take all the room for reads or for writes. Buffered writes and read-ahead have bounds of their own. Sixteen users who saturated one mount took it to
166 MiB with reads and writes, and to 275 MiB with buffered writes as well (one run each, recorded at `63bf8fe`).
