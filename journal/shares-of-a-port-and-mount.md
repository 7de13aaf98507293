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
