# What usage, quotas and the trash cost the calls on names

## The problem

`bench/score.py` on a quiet machine, 23290600 against 454b31c9, three runs each in turn, in files/s:

| row | before | after |
|---|---|---|
| `names` remove (64 mounts) | 4767, 4796, 4760 | 3697, 3498, 3668 |
| `names-alone` list | 4657, 4171, 4278 | 3973, 3409, 3613 |

**Neither loss is explained in full, and both remain open.**

## The trace

Release builds of 23290600 and f5da9383, side by side, once. Each had 4 servers and 2 mounts, and 16 processes with 150 files each went
through the steps of `names`. The machine's load was above 200 on 32 cores, and it has no instruction counters. So rates mean nothing,
and CPU times little. Per file, before -> after:

| step | mounts, µs | mounts, context switches | servers, µs | servers, context switches |
|---|---|---|---|---|
| make | 1497 -> 1605 | 29.5 -> 30.6 | 2677 -> 2769 | 39.4 -> 38.5 |
| list | 121 -> 136 | 2.3 -> 2.2 | 17 -> 18 | 0.1 -> 0.1 |
| read | 1026 -> 1160 | 27.9 -> 27.6 | 740 -> 888 | 9.1 -> 9.8 |
| stat again | 34 -> 81 | 2.2 -> 2.3 | 7 -> 8 | 0.1 -> 0.1 |
| remove | 751 -> 675 | 10.7 -> 9.6 | 1333 -> 1466 | 12.1 -> 12.3 |

The context switches are level, which speaks against a new FUSE request or message per file. Neither was counted directly.

Samples of `perf record` during remove, over all processes:

| where | before | after |
|---|---|---|
| all | 22413 | 22871 |
| kernel | 8974 | 8558 |
| `engine` | 1110 | 1433 |
| `meta` | 316 | 467 |
| `memmove` | 511 | 755 |

So the work on tables has grown by about a third. By the code, an unlink in a directory just below the root writes six more rows: its back
pointer, its charge, the totals of its user and its group, and the charges of two directories.

## Changes

The gains are counted from the code. They are too small to time on that machine.

| change | gain |
|---|---|
| An unlink recharged the file twice, and tried to bury a file that it had just put in limbo. | Five lookups and one range scan per unlink of a last name, on each voter |
| An inode's report read the reported size of a file that has a writer, and dropped it. | Three lookups per such report |

## Not tried

- Writing the totals and the directories' charges once for each batch of entries. Quota checks within the batch would have to see the pending sums.
- Smaller futures. `memmove` also rose during list, from 45 samples to 73. The waits for an eviction have joined the futures of every FUSE
  request and every call at the leader, and `Inode` has grown. That they are the cause is a guess.
