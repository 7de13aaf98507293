# A mount's threads and hand-overs

## The problem

With one rank on a node, the mount was switched in 70 times for each MiB, against 7 with 24 ranks. Tokio wakes a second worker whenever two tasks are ready, and a write has a task for each of 20 connections.
A small buffered write spent 47 of its 79 µs handing the look at its caller to another thread.

## How it was measured

21 servers at 16+4 with their stores in memory, mounts and ranks, all on 8 cores that other work also used. The builds are optimised ones with debug assertions. A run lasts 1 to 3 s.
**Rates of one binary differed by a factor of two or more, so go by CPU.** "Before" is `e2dee611` and "after" is `a31ff910` with the merged budgets, which also has other work on the servers and on names. Three runs in turn:

| writes | mounts' CPU-s/GiB: before | after | MiB/s: before | after |
|---|---|---|---|---|
| 8 mounts of one rank, 1 MiB | 2.92; 3.00; 3.60 | 2.58; 2.66; 2.66 | 832; 813; 399 | 863; 765; 648 |
| one rank alone, 1 MiB | 2.96; 2.80; 3.12 | 2.48; 2.24; 2.16 | 343; 358; 153 | 269; 299; 174 |
| 64 ranks on one mount, 1 MiB | 1.83; 2.20; 2.36 | 2.65; 2.29; 2.35 | 1,195; 972; 428 | 537; 965; 544 |
| one rank, buffered 8 KiB | 14.7; 13.5; 8.5 | 5.8; 5.4; 5.7 | 62; 68; 114 | 120; 210; 136 |
| 8 mounts, `--disjoint` 8 KiB | 12.9; 13.2; 9.4 | 7.5; 5.7; 5.0 | 296; 317; 255 | 397; 292; 444 |

The first three rows show the threads, and the last two the look.

## One thread until it is busy

Tasks move between a runtime with one worker and a pool (`host/src/elastic.rs`).

| Option | Outcome |
|---|---|
| Always one thread | 9% less CPU for 8 mounts and 24% for a lone rank. But 64 ranks wrote 422 MiB/s against 538, and read 565 against 821 (one run). |
| Hold tokio's spare workers in a hook or a task | Not built. Tokio may count a held worker as searching, or leave a task in its private slot, and then wakes nobody. |
| Spread when the process uses 0.9 cores | 64 ranks wrote 78 MiB/s against 137 on busy cores (one run). A thread that shares its core never reaches such a figure, and MPI ranks spin. |
| Spread when tasks take 0.7 of the time | The table above. We expected no loss, but a lone rank is about 15% slower: its fragments are encrypted in a row. |
| **The same from 0.35** | Kept. A lone rank wrote 83; 304; 287 MiB/s against 247; 261; 255, and gives back the CPU that it had saved. Checkpoint time matters more. |

A write is still handed over once, from the thread that reads and encodes it. `fuser` owns the loop that reads the device, and cannot share it with the sockets.

## The look at the caller

A write's caller cannot leave until it is answered, so the lock that `/proc/TID/syscall` needs is not held by an `execve` of its process. The reading thread now looks itself, through a descriptor that it keeps.
That argument has no test of its own. What remains of a small buffered write is flat: the two wake-ups of FUSE are the largest part. `--disjoint` reaches about half the rate of 1 MiB calls, where the aim was 0.8.

## One warm reader for a lone caller

The kernel wakes the four readers in turn, so each request of a lone caller met a sleeping core and cold caches. The profile of our own code was flat.
These ran on a quiet virtual machine of 32 cores, with 64 servers and trusted clocks. Rates are MiB/s in calls of 8 KiB, and each figure is one run. [mount-threads.patch](mount-threads.patch) has the switches, for the code shortly before `26ea5445`.

| | one rank: buffered write | read | `stat`, µs | 64 mounts, `--disjoint`: write | read |
|---|---|---|---|---|---|
| readers take turns | 63; 69 | 77; 88 | 248; 217 | 558 | 587 |
| **the spare ones park** (kept) | 93; 118; 110; 115 | 142; 170; 185; 218 | 121; 127; 122; 112 | 767; 670 | 657; 603 |
| and the last polls for 100 µs | 104; 110; 109; 117 | 156; 159; 144; 149 | 127; 116; 132; 115 | 906; 722 | 737; 545 |
| or is pinned to the caller's core | 100; 112 | 156; 170 | 124; 119 | 799 | 636 |
| or moves there, and answers at `SCHED_IDLE` | 103; 109 | 157; 163 | 154; 152 | 695 | 529 |

Calls of 1 MiB did not change beyond the noise: 168 and 184 MiB/s against 138 to 199.

**A wrong guess:** that what was left is the waking of the caller's core. In the last row the caller's next request was already queued after nine answers in ten, so no core slept. A call still took about 48 µs.
The context switches themselves are probably that costly on this machine, which was not checked.

The same change stopped formatting a tracing span for each buffered write, which had been 2.5% of the mount's samples. The look at the caller is about 7%. A far size would not save that, because it costs a store for each write that extends the file.

## Buffered runs that share a record

A buffer's runs land in order if they make the file longer. So a lone sequential writer waited for the disks once for each MiB, and could never beat unbuffered calls of 1 MiB.
The complete runs that have queued up in one chunk now go as one record (`client/src/session/buffer/sender.rs`). Every row above includes that, and it was not measured by itself.
`--disjoint`, which keeps no order, is now no faster for one rank: 99 to 121 MiB/s.

## Larger and smaller requests

Requests grew from 4 to 8 MiB. That was not measured by itself.

Before Linux 6.13 a request has 256 pages, and an unaligned call of 1 MiB cost 1.6 times the CPU. The mount now reads the following pieces from the caller (`fuse/src/kernel/split_writes.rs`).
With `--keep-page-limit`, all daemons then spent 11.3 CPU-s/GiB against 10.9 without it, and 7.7 against 7.9 in calls of 16 MiB (one run).
To answer the first piece at once and store it with the second needs no look. But if the second failed, the kernel would report the first as written.

## Small pieces that others choose

One run each, in seconds, on a busier machine. `dd` wrote 128 MiB in 1.8 s in calls of 1 MiB, and in 0.8 s in calls of 16 MiB.

| | without | with |
|---|--:|--:|
| `fwrite` of 800 bytes under `stripeline run` | 3.6 for 8 MiB | 1.3 for 128 MiB |
| gfortran's formatted output under it, 8 MB | 7.4 | 0.62 |
| `shutil.copyfile` under it, 128 MiB | over 10 | 2.3 |
| A core of 40 MiB, buffered until its close | 60 | 0.62 |

Buffering alone did nothing for a core. Its writes come from no system call, so each might have been an append, and took the append lock. It needs the far size too.
A lone `sendfile` had the same fault. Without the library it still waits for the disks every 64 KiB. The mount cannot write ahead of it, because any signal ends that call early.
