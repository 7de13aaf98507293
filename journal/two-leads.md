# Two things that were seen once

Independent testing by models met each of these once at 651906b3, and did not trace it. Both were followed up on that build, on three busy cores. Neither showed a loss.

## 16 MiB differed in a checkpoint that had timed out

Five of 64 servers had a tenth of the others' speed. One rank of 64 had not finished its 32 MiB when the job was killed, and 16 MiB of the file then read back different. The benchmark does not record how far a rank got, so those bytes could have been unwritten or lost.

We repeated the shape with ranks that record each write that returns: 24 servers at 16+4, links of 32 Mbit/s, five of them at a tenth, and 16 ranks with unaligned slabs of 16 MiB. All ranks were killed after 20 s, and a third mount read the file.

| Slow servers, by seed | Ranks unfinished | MiB returned | MiB read as zeros, or past the end | Wrong among the returned bytes | Neither zero nor right |
|--:|--:|--:|--:|--:|--:|
| 1 | 14 | 137 | 117 | 0 | 0 |
| 2 | 16 | 83 | 162 | 0 | 0 |
| 3 | 15 | 107 | 140 | 0 | 0 |
| 4 | 16 | 93 | 156 | 0 | 0 |

Every byte that differed was a zero that no returned write covered. The 2 to 11 MiB that are in neither column are writes that were under way at the kill, and landed. That fits half of one slab being unwritten, but the original file is gone, so it is no proof.

## A mapper got `SIGBUS` while another node's mount was paused

Three nodes stored to the same pages, beside truncates. We ran that load again with only its likely triggers, and with a new file every 3 or 4 s, because a file's first fault is the delicate one.

| Beside the mappers | Pauses | Syncs | Reads checked | `SIGBUS` | Wrong bytes |
|---|---|--:|--:|--:|--:|
| Truncates | 9, of 1 to 22 s | 1,153 | 2,309 | 0 | 0 |
| Truncates, appends, links, seeks and `touch` | 10, of 6 s | 1,480 | 2,606 | 0 | 0 |

By reading, one known path fits: a fault that is in the way of a sweep, and cannot be clipped, [fails after 5 s](sweeps.md#what-is-left) (`Fit::Blocked` in `fuse/src/kernel/pages/faults.rs`). A truncate on the mapper's own node starts such a sweep, and a paused node can prolong it.
The known issues list that under [KE9](bugs/KE9-sigbus-during-a-pause.md). It kills the program, and loses nothing that was synced. If it is seen again, look in the mount's log for "the kernel may be about to discard the pages of a fault".
