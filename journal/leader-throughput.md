# The leader under 16,384 ranks

## The problem

With 16 ranks on each of 1,024 mounts, opening one new file took 7.8 s and 17,000 commits, though [a node's ranks share their open](a-node-asks-once.md). Making a file for each rank took 17 s.
The leader spent 700 µs of CPU on each commit, and grew to 860 MiB. None of that showed on 24 mounts.

## Causes, and what each does now

| Cause | How it was found | Now |
|---|---|---|
| An open waits 0.5 s for the file's other writers. If that runs out it makes no writer, and **every rank** then sent its own `BeginWriting`. | The count of commits, then by reading | One rank asks, and the others of its job's step wait for it. |
| That roll call had two timers and a channel for each writer, so *n* nodes cost *n*² / 2 of them. | 1,024 library clients that truncate one file: up to 11 ms each | One timer and one waker. A poll looks only as far as the first live writer. |
| Every renewal woke every change that waited for a recall, or for a new leader's claims. | By reading | Only news wakes them. |
| Nested futures held several copies of each other, for every request in progress. | Page faults and `memmove` led the profile. | The large ones are boxed. |
| Each command was an entry, which is stored, read back and encoded for every follower. | The profile: about a tenth | Up to 32 commands share one, once 16 entries are uncommitted (`consensus/batching.rs`). |
| Each of a create's 130 reads descended from the index's root, mostly to find an empty table. | The profile: about a sixth | A search begins at the table's last leaf (`engine/index/fingers.rs`). |
| Before each `ftruncate`, each rank had the kernel take a fresh size, one after another. | Counting requests | A neighbour's refresh serves, if it began during this rank's call and no program has been answered since. |
| A node's first lookup measures a file that has writers, behind their writes, with the directory's lock held. | The second run at full size | An open that only overwrites measures nothing (`fuse/ops/unmeasured.rs`). |

A batch is only a list of whole commands. Each keeps its request id, its checks and its answer, so quotas, the trash, ACLs and the rules for late changes see no difference.

## Figures

The leader's CPU for each call, in µs. `crates/cli/examples/name_load.rs` made the load, as an ordinary user in one directory, with six voters and untrusted clocks. The leader had two cores of a busy
virtual machine, and all else shared two more, which bound the rates. Release builds ran in turn. The changes were not timed apart.

| | before | after |
|---|---|---|
| Create and close, 256 clients | 375, 389, 309 | 266, 245, 292 |
| the same, for each follower | 104, 109, 102 | 78, 78, 94 |
| Unlink | 204, 166, 223 | 145, 131, 152 |
| Lookup | 88, 97, 119 | 91, 78, 94 |
| 1,024 clients open one new file | 665, 689, 2,320 | 532, 587, 695 |
| 1,024 clients open it with `O_TRUNC` | 812, 1,346, 11,481 | 829, 769, 840 |

The old build's last two rows depend on how many writers each open happens to find.

On 16 real mounts of 16 ranks, two runs each. These counts are the gain of the shared refresh alone. The mounts could not trace every process, so `O_TRUNC` was an open and then a truncate.

| for each mount | before | after |
|---|---|---|
| `ftruncate` by every rank: requests; segments | 25, 25; 1,083, 940 | 11, 10; 555, 539 |
| `O_TRUNC` by every rank | 96, 90; 2,188, 1,954 | 45, 51; 1,199, 1,414 |

With 32 mounts and 24 servers at 16+4, all on four cores, the 512 ranks took 2.9 s to open one file with `O_TRUNC`, and 2.1 s for a file each. No other step of that job took over 1 s. That is one run.

At full size, one run each, in seconds until all had opened. **The second run had 32 servers in place of 128,** and other changes too, so only the rows that the leader bounds compare. It was made before the last row of the first table.

| | before | after | bar | bound by, after |
|---|--:|--:|--:|---|
| One new file | 7.8 (17,000 commits) | 12.9, 7.1 (4,000) | 1.5 | The servers. The leader is 70% idle. |
| `O_TRUNC`; `ftruncate` | 21.3; 13.4 | 25.1; 18.3 | 2.5 | The servers |
| The leader is killed; a storage server leads | 18.4; 11.6 | 9.3; 6.7 | 6; 3 | Not traced |
| A file each: made; opened again | 17.2; 10.6 | 6.7; 4.0 | 3; 1.5 | The leader |

## Not built

| Option | Why not |
|---|---|
| More threads for a storage server's voter | On two cores a storage server led at 2,600 and 3,600 creates a second, and the metadata node at 3,600 and 4,000, which is within that rig's noise. Four threads took about a quarter more CPU for a create than one, and a follower would take that from its data path. It needs measuring with more cores. |
| Moving the lead to the storage server with most to spare | A metadata node is preferred already. During a checkpoint all servers are equally busy, and each hand-over stalls the service. |
| Reads from a snapshot | The memtable changes in place. A layer for each batch would slow every read, and a reader-writer lock would not keep readers from waiting for the applier. |
| Answering the lookup of `O_CREAT` with "no such file" unasked | The kernel reports a refused create in place of opening a file that exists, and the mount cannot see every such refusal. |
| Holding all of a directory's files ahead, for a job's start | 1,024 mounts would commit a million holds to save thirty thousand opens. It needs one hold on the directory. |
| Sharing Raft's read-index among callers | It was written, and dropped when a late [muster](slow-confirmations.md) ceased to fall back on it. |

## A hand-over that failed on 3 seeds in 80

The changed timing made `a_leader_that_is_stopped_cleanly_hands_over_at_once` fail, and the old build failed on other seeds. An heir with a bare majority polls those voters again. If one was the old leader, it had exited by then, and the heir gave up
though more votes had come. It now counts those, and 80 seeds pass.

## What is left

- **Applying a create and its close still takes about 60 µs, and the leader's checks about half as long again, under one lock.** That is from the profile. The bar is 20. No function stands out: it writes 25 rows, and several checks each read the parent and the name. Fewer rows would need a new format.
- **A file for each rank costs three requests in a row,** under the directory's lock: its mode, the name, the create. Only a delegation removes those.
- **A shared open is 11 to 35 requests for each mount,** most when the mount loses the race to create the file, and so has no lease on the directory.
- **Ranks that write at once reach their truncates in several waves,** and each wave measures the file and cuts it.
- The open that measures nothing has not been timed. Its test of a reader beside such opens also passes if the reply is not counted as an invalidation, so that rule rests on reading.
- A job's start still commits an open for each mount and file, and `ls -l` still measures each open file by itself.
