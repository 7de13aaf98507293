# A node's ranks share their requests

## The problem

With 16,384 ranks on 1,024 mounts, opening one file with `O_CREAT` took 11 s, and the time grew with the ranks. Counting showed why. With 16 ranks on a mount, an ordinary user and untrusted clocks, each mount sent 58 requests:

| request | each mount | why |
|---|--:|---|
| `FindLeased` | 16 | A file with writers on several nodes gets no lease, so every lookup asks. |
| `Describe` | 32 | The kernel checks the file's mode, and the open checks it again. |
| `ConfirmCache` | 6 | The directories on the path. These were shared already. |
| `Open`, `Create`, `CloseAndReport` | 2, and up to 7 for a file that exists | Only readers waited for a neighbour's open. Writers raced, and the losers closed their holds again. |

Ranks that missed the same name already waited for the first. But they shared its reply only through the cache, so without a lease each then asked by itself.

## Decisions

| question | kept | not kept |
|---|---|---|
| Which answer may a rank share? | One whose request was sent after the rank's own request came. A burst then costs two round trips. | The request that is under way. It may predate a change that the rank knows of. |
| The kernel holds the directory's lock through the lookup of `O_CREAT`, so those come one at a time. | The name comes from the directory's lease, which covers it even if the file has none. The attributes are those that the kernel has. Only for an `open`, of a file that is open for writing on the node. | The three below. |
| Does an open measure the file? That waits behind other ranks' writes. | Not for a write-only open beside the node's other writers. This came after the figures below. Skipping it in the first lookup too was [undone](bugs/GB2-first-full-run-of-format-13.md). | Never for a write-only open. Its reply, with an old size, could make the kernel drop a reader's fresh one. |
| Who opens? | The first rank of each user. The others wait for up to an eighth of the deadline. | A thirty-second, as readers had. That is under 2 s, so after an election every rank would commit its own open. |
| Is a directory whose ctime has changed still in its place? | Its parent's lease says so. | A `Find`, which cost each create in a shared directory one more request. |

These were considered for the lookups, and not built:

- **Share any answer from after the system call began,** dating the call by its `GETATTR` of the directory. With trusted clocks the kernel keeps a directory's attributes and sends none, so physical machines would gain nothing.
- **Lease the inode of a file that has writers.** Closes change it and recall nothing, so a mount would go on measuring a closed file at the servers. A second kind of lease, on the mode and owners alone, avoids that. It would also serve
  mounts that cannot see their callers' system calls, which gain nothing from the kept design here. It needs a change to the protocol.
- **Repeat the kernel's attributes for every lookup.** The kernel judges `chmod` and sticky directories by the owner that the lookup gave, so a `chown` on another node would be missed. And unless the file is open for writing, an old reply can make the kernel drop a fresh one.

## Figures

384 ranks of one ordinary user on 24 mounts, with 12 servers at 8+2, all on four cores of a busy virtual machine. The path has one directory. Clocks were not trusted. Both builds are of the test profile, and ran in turn, three times each. Trust the counts: the machine's load moved the times by half.

| | requests for each mount: before | after | seconds: before | after |
|---|--:|--:|---|---|
| One new file, `O_CREAT` | 56 to 59 | 16 to 18 | 0.64, 0.67, 0.68 | 0.41, 0.27, 0.33 |
| The same with trusted clocks, one run | 68 | 18 | 0.58 | 0.25 |
| One file that exists, for writing | 47 to 49 | 13 to 14 | 0.45, 0.51, 0.45 | 0.29, 0.29, 0.31 |
| A file for each rank: made | 70 to 78 | 53 to 54 | 0.90, 0.76, 1.09 | 0.64, 0.90, 0.82 |
| opened again | 45 to 59 | 44 | 0.34, 0.40, 0.51 | 0.20, 0.28, 0.24 |

Each change removes its own kind of request, so the counts show what it gains alone. For the new file, `FindLeased` fell from 16 to 3 for each mount, and `Describe` from 32 to 7. For the file that exists, commits fell from 6 to 1. For a file each, `Find` fell from 15 to 0.

## What is left

**The goal was 6 requests for each mount, and it was missed.** Each step of the kernel's walk still costs about two: the root, the directory, the lookup, the mode, and the open's own check.
The last could use the inode that the kernel's check has just fetched, in the same system call. The others need to know where a call begins, as [one confirmation for each call](name-cache.md#one-confirmation-for-each-call) does.
The count no longer grows with the ranks, and should fall when the leader is slow, because more ranks then join each request.

A file for each rank still costs a commit and two questions, one after another under the directory's lock. Only a delegation of the directory would remove those.
The leader was not profiled, and nothing was run on more than 24 mounts. [A later entry](leader-throughput.md) does both.
