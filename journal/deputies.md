# Deputies: one call, one open file

## The problem

A direct call used the program's descriptor number many times, and ran partly on the program's thread. Another thread's `dup2` sent bytes to the wrong place (CN3),
and the thread's stack was too small (CN12). The kernel holds one open file for a whole call, and the library had no such hold.

| Option | Verdict |
|---|---|
| `dup` | The program can close or inherit the copy, and closing it releases the program's `fcntl` locks. |
| Have each question name the open file, and check it | It detects a change, but the call cannot then finish: its capability ends with the last close, and the fall-back has no descriptor. |
| A new thread for each call, with a copy of the whole table | Closing the other copies flushes every file of the program. |
| **`pidfd_getfd` into the annex's table** | Locks belong to a table, so closing the copy releases none. The whole call must then run on a thread of the annex, which also gives it a known stack. |

Only the last was built, and its cost was not measured. The program's thread still asks the mount first, so that no other file system's descriptor is ever copied. The deputy asks again,
and goes on only if both passes have the same grant, and so the same open file.

A wrong guess: that a time limit on the deputy's start would cure the wait for the loader's lock. See CN9.

## Writes at a shared position

| Option | Verdict |
|---|---|
| Hold the position's lock, in a seek that the mount does not answer | The kernel holds the inode's lock with it, so a node's ranks would take turns. |
| Write first, and then move the position | Another writer starts at the old position, and readers see bytes that later change. |
| Send all of them through the kernel | Right and simple, but Fortran and `dd` would lose the direct path. |
| **A claim at the mount, behind which the next write waits** | The waiting write holds the inode's lock, so a claimed write that needs the kernel must get it out of the way. We first made it fail, which stopped healthy programs (DI3). The mount now restarts it. |

A killed claimant leaves the position past bytes that were never written, and the mount can move it back only by holding the next writer.
So only the process that opened the file may claim. After one write has had to wait, that open file gets no more claims.

## Smaller differences from the kernel

A direct call could move over 2 GiB, and `getcwd` gave `EMFILE` in a program with no descriptor left. Both are fixed, and `surroundings.rs` tests them. A short question to the mount
no longer allocates, so that `open` is safe in a signal handler under `--disjoint`. `random_programs.rs` looks for more, by running seeded programs with and without `run`.

Not examined: libraries that keep a descriptor's number in a global and are called on our threads, such as NSS modules, and a program whose `malloc` is not safe for threads.
