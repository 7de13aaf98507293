# Around the kernel: the preload library, the C API and capabilities

All figures here are from the rig (20 servers, 16 mounts, 8+2) on a 32-core machine that other work kept at a load
of 130 to 270. They can rank choices that differ widely, and no more. `docs/PERFORMANCE.md` has the quiet ones.

## No table of descriptors

DAOS's libioil keeps a table by descriptor, and so must watch `open`, `dup`, `close`, `fcntl`, `fork` and `mmap`, and
still misses raw system calls and inherited locks. We began from that shape, and then dropped the table: each large
call asks the mount, by one ioctl, which file it has and whether it may go around. The answer is a fresh capability, so
that is renewal too. The library exports nothing but calls that move bytes.

The price is a trip to the mount for each call, two if the file grows, and that a stopped mount stops its guests. So small
calls stay with the kernel. One rank, uncapped, MiB/s written:

| call | FUSE | preload |
|---|---|---|
| 32 KiB | 10.4 | 9.6 |
| 128 KiB | 47.5 | 50.2 |
| 1 MiB | 167 | 247 |

A descriptor that holds a lock gets no pass, so the fence on lapsed holders stays in one place. ROMIO's data sieving
therefore runs at FUSE's speed.

## Threads with their own descriptors

A shell's `exec 5>log`, or a daemon's loop of `close`, would put a user's file where our socket was, and we would write
frames into it. Moving sockets to high numbers only makes that rarer. Our threads take a table of their own, with
`close_range(CLOSE_RANGE_UNSHARE)`. The catch is that waking tokio writes to an eventfd, so the program's threads may
not do it, and hand their work to a porter.

Wrong guess: that a forked child could simply build a new runtime. With tokio's `signal` feature, which the command line
had turned on for the whole workspace, every runtime duplicates a descriptor that is kept in a global. Children got
`EBADF` and fell back to the mount, with the right bytes; the test saw it only because it counts what passes through the
mount. The command line now uses `signal-hook`.

## What a guest could have done

A capability for one file is not enough, for the servers act on what a writer tells them. Each of these came from
reading the store as an attacker, and has a test.

| A guest sends | Harm | Now |
|---|---|---|
| a group in a later epoch | takes over or evicts a member | its `Learn` only asks. Members hear from the service or from one another, so groups need no signatures. |
| a mark on a record that one member holds | the rest try to heal it for ever, and the group is never healthy | acknowledgements carry a MAC; a mark carries their XOR, from k + 1 seats |
| two headers with one version | members and readers mix up their fragments | its writer id is a digest of the header |
| a generation that never begins | the file has no size, so `stat` hangs | allowed only up to the signed one, or one whose cut the member has |
| the greatest counter or time, a unit of 1, a compacted record | cannot be outranked; costs much CPU | refused |
| a cut, a floor, background priority, any of the members' own requests | many | refused |
| one group a million times in a `Measure` | a huge answer | refused |
| an ioctl on a directory, whose handle is 0 like the first open file's | that file | refused by the mount |

Ignoring guests' marks would have been simpler, but then every member polls every other for each record of a checkpoint.
A capability in the connection's handshake would have meant connections for each file, and new ones at each renewal; it
rides on each request instead.

Left open. A guest can leave a record unfinished and demand a decision, which takes a new epoch; members now grant that
once in 3 s at most, and we have not measured what it costs a busy group. The digest has 64 bits, so about 2^32 hashes
buy one pair of twin headers in the guest's own file.

## How much to have in flight

First: whole 8 MiB chunks, 32 MiB at a time. Sixteen aggregators that each read 64 MiB over links of 200 Mbit/s then fell to a
third of their speed. We suspect that the queues outlasted the hedge, and readers asked twice. But a rank alone wants a wide
window. MiB/s:

| batch, window in MiB | PnetCDF write, 64 MiB buffers | read | one rank writing, uncapped |
|---|---|---|---|
| 8, 32 | 174 | 85 | 382, 505 |
| 1, 16 | 157 | 172 | 287, 396 |
| 2, 8 | 178 | 239 | |
| 4, 64 | | | 577, 550 |
| **2, from 4 to 64 by latency** | 277 | 249 | 448, 619, 421 |

Letting the window fall to 1 MiB was worse: 128 to 153 with ROMIO's default buffers, against 143 to 217. One, two or four
worker threads could not be told apart at this load. One rank with a 64 MiB buffer peaked at 194 MiB in all.

Not solved: on capped links, 64 ranks that each write 32 MiB in one call are slower than with calls of 1 MiB (282 against
339, 234 against 280).

## 2 GiB in 30 variables

`bench/variables.c`, 64 ranks, ROMIO with 16 aggregators, links of 200 Mbit/s. Slabs in the same minutes: 305 MiB/s.

| MiB/s written | preload | FUSE |
|---|---|---|
| one `wait_all` for all variables | 219, 219 | 193 |
| a collective call for each | 135 | 142 |

Larger collective buffers did not help (207 at 64 MiB, 204 at 128). Later, at a load of 260, three runs gave 199, 143 and
214 against slabs at 284. The ranks spin while they wait, so this case suffers most from a busy machine.

## A compare-and-move for the file position

A read at the position must move it afterwards, and only if nobody else has. We did that by three `lseek`s: look, move, and undo if
the move landed elsewhere. Between the last two the position was wrong, and a third user could read from there. The tests stage
that by defining `lseek` themselves, and using the position after the library's seeks. All three failed at the first try.

| Option | Verdict |
|---|---|
| Take the shortcut only while the open file is provably ours alone | Cannot be complete: stdio, raw system calls and `pidfd_getfd` pass us by. It needs the table of descriptors that we dropped, and `model > file` would lose the shortcut. |
| A marked `read`, which tells the mount the position under the kernel's lock | It moves the position only by as many bytes as it copies. |
| Have the mount track the position | It never hears of a plain seek. |
| **A marked `lseek(SEEK_DATA)`** | The kernel holds the lock until the mount answers, and takes the answer as the position. The mount reads the old one from `/proc`. |

A descriptor and two offsets do not fit in a seek's argument, so an ioctl proposes the move first. A write pays for neither unless it
fails. A read that loses goes to the kernel and does not try again, for a stream of small reads could starve it.

MiB/s of one fio job, three runs each, on six local servers at a load of 100. `pread` and `pwrite` make no shift, so they stand for what we had.

| call | at the position | at an offset | FUSE |
|---|---|---|---|
| write 1 MiB | 188, 180, 185 | 209, 185, 212 | 171, 167, 195 |
| read 1 MiB | 382, 432, 400 | 421, 391, 468 | 457, 404, 417 |
| write 64 KiB | 30, 24, 25 | 29, 28, 26 | 22, 21, 22 |
| read 64 KiB | 53, 53, 11 | 56, 62, 45 | 54, 23, 67 |

So a read's two more trips to the mount may cost a tenth, but writes, which make none, differ as much. If a quiet machine shows a cost,
the proposal could ride on the pass.

What remains is that a write's claim can be seen before the write ends. If it fails, a seek that was made meanwhile to the very end of its range
is undone with the claim. Holding the lock for the whole call would cure that, but the kernel holds the inode's lock with it.

## Ending with the last thread

glibc has a process's last thread call `exit`. So threads that end when idle are no cure: one of ours would be last, and would flush
stdio into our own table of descriptors. Ours must end *before* the program's last. Each thread that uses them has a destructor, and the last of those
closes the annex and joins it. The thread that loaded the library counts too, or a program that starts a thread for each checkpoint would connect
afresh each time.

## Calls that stop at the kept size

Before a copy, splice or `libaio` read, the library has the file measured. An `fstat` before each would send reads to the metadata service, against
promise 6, and make every asynchronous read wait. A `poll` asks only the storage servers, and is made only if the call starts at or beyond the kept size.

## Since then

Each call now runs on a copy of its descriptor, and the mount knows of claims: see [deputies](deputies.md).
