# Testing the release

This is independent testing, by a model that worked from the manual and read no product source. It took under two hours, on real processes and four busy cores.
It went on from [the round before](testing-kept-streams.md), and then tried the rules that changed last. The aimed scripts were not kept, so each finding has its recipe.

| Build | Commit | What it added |
|---|---|---|
| A | `33d643ab` | The new defaults |
| B | `4f606e4f` | The rules for reruns, appends and times. Three runs used a build of `dd3b8388`, which has only the first, and count as B. |
| C | `0b0f3bb1` | Promised room, and the last changes to reads |

## What was found

No synced byte was lost, and no read gave stale or foreign bytes. None of the six findings had been fixed when the testing ended.

| | Finding | How to see it |
|---|---|---|
| 1 | **A rerun can succeed and leave a file that cannot be renamed,** and that is too long, with an end that gives `EIO` ([LC3](bugs/LC3-quick-rerun-leaves-a-lost-tail.md)). A rerun that truncates mends it. | Kill a mount a second after its stream began, and rewrite the file at once. It came once in 490 reruns, and then in about two repeats of that round in five, on A, B and C. |
| 2 | The byte after a silent stream's last write reads as a hole, and later gives `EIO`, once a server is paused. Two nodes can disagree about it. | Drop a holder's packets of 80 to 1,500 bytes to most servers, let it call `fsync`, and pause it: 82 of 1,104 files on A and B. A link and an `fsync` gave `EIO` throughout. |
| 3 | **A writer that is silent while the disks fill loses its promised room.** Its `close` gave `ENOSPC`, and up to 16 MB of its returned writes gave `EIO`. [RM1](bugs/RM1-promised-room-is-taken.md) did not name a paused mount. | On C, pause or cut off one of three filling mounts for 17 s. Two tries of two. |
| 4 | A file with an append's gap can be renamed, though the gap gives `EIO`. A rerun does not mend it ([LC2](bugs/LC2-gap-before-an-append-is-published.md)). | Append beside a stream whose node is paused for 24 s. The manual now says so. |
| 5 | Ten bytes at a dead stream's first lost byte, and a `close`, turned 1.3 MB of returned writes into a hole, and the file could be linked ([LC1](bugs/LC1-short-rerun-leaves-zeros.md)). | That is what [the new rule](claims-in-use.md#a-rerun) leaves, and the manual says so. |
| 6 | A rerun's rank that has written nothing gets `EIO` from `fsync`, until the others have synced. | On A. The manual now says so. |

In finding 2, the release of a claim's end has reached only a few servers. Reads believe it, and a rename does not.

On A, a stream of 8 KiB calls got `EDQUOT` after 12 MiB of 20, and one of 1.5 MB calls reached 23. C mends both.

## A loss after a rename

[Finding 9](testing-the-new-defaults.md#what-was-found) did not come back, in 1,440 aimed files on A and B, or with its seed on A. That shows no fix, since it was never reproduced.
Holders were paused, killed or cut off during an `fsync` or a new claim, which often reached only some servers. Others read and linked the file. Then a server was wiped, old or dead, its replacement or a second server was paused, and the holder was fenced.
No file that had been linked or synced failed afterwards. Finding 2 has the rest of its symptoms.

## The promise checks

| Check | Build | Run | Calls | Faults | Result |
|---|---|---|---|---|---|
| Streams | A | Seed 9109, 4+2+1, trusted clocks | 26,733 | 34 | Clean |
| Streams | A | 7311, pauses and cuts of mounts | 24,165 | 44 | Clean |
| Streams | A | 7312, 8+2+4, trusted clocks, `stripeline run` | 25,775 | 39 | Clean |
| Streams | B | 7321, appends, truncates and overwrites, trusted clocks | 43,692 | 50 | Clean |
| Streams | C | 7331, as 7312 | 26,868 | 34 | Clean |
| The main job, on a sparse 512 GiB file at 8+2+4 | A | 7301, 69 checkpoints | 10,915 | 22 | Clean |
| The same | C | 7341, 60 checkpoints | 11,070 | 17 | Clean |
| The synchronous check | A | 7313: `trusted`, `cached`, `quotas`, `requeued`, `power`, `holes` | | | Clean |
| The same | C | 7342: `cached`, `requeued`, `full` | | | Clean |

All five runs of the stream check passed its [narrower judge](changed-tests.md#a-second-reading-of-the-changes-for-the-release). In each, 17 to 644 writes returned on a node that was cut off, so they were buffered.
The main job's checker reads only published files, and does not show that anything was buffered. Three small scenes of a second node's read, its overwrite and the writer's death passed on A and C.

## Aimed tests

| Test | Builds | Evidence of buffering | Result |
|---|---|---|---|
| 490 jobs die with a node, and run again in place with other ranks, orders, padding and gaps | A, B, C | 185 of the 290 that were looked at had lost bytes | Findings 1 and 6. Two links failed on a node that had just woken. |
| 138 jobs of MPI-IO, HDF5 and PnetCDF, under ROMIO and OMPIO, lose a killed, paused or cut-off node, and run again with other ranks | A, B, C | 30 were seen to have lost bytes | 136 ended sound. Two failed, as below. |
| 16 kinds of patch to 144 dead streams, with locks, mappings, appends and compactions | B, C | 108 had lost bytes | All 94 patches beside the first lost byte left the loss. On A, 9 of 24 had erased it. |
| 225 kept streams through power cuts, on drives that drop or tear writes | A, B, C | 95 had lost bytes | Exact or `EIO`. Synced bytes were there, and no file with a loss could be linked. |
| A read cache of 8 or 16 MiB over 60 MiB of files, by a mock of `sysinfo`, with 829 changes, pauses, cuts and elections | A, C | With 16 MiB, servers sent a fifth to a third of what was read | 375,000 reads, all exact |
| Six streams fill even and uneven disks of about 128 MiB 15 times, beside restarts, pauses and deaths | C | Only the two fills of finding 3 | The other 13 failed in `write`, and all that was accepted read back. Later fills held as much as synchronous ones, so no room had leaked. |
| Quotas of 20 and 400 MiB | C | A death under the larger lost bytes | One writer stopped within a call of the limit, or 3 MiB over it just after that death. Three went 6 MiB over. |
| 32 appends beside a silent or dead stream; `mtime` on two nodes; five kinds of range lock | B, C | Controls lost bytes, and A fails these | As the manual says |
| An append's gap meets synced bytes, live neighbours, 3,000 overwrites and a wipe | B | The gaps | Every written byte read back |
| Seven kinds of slow stream, killed after 20 s | A | Five lost bytes | The oldest lost write was 5.2 s old |
| Streams with no metadata service for 35 s; two streams over the same bytes; a loss through the trash | A | Deaths lost bytes | As the manual says |

One MPI rerun was a collective write with holes, which the manual says gets `EIO`. Under ROMIO it hung for 100 s and was killed, where an earlier try had failed with that error. It was not traced.
The other could not create its file. Like the two links, it began just as its node came back from a lapse, when old sessions are refused. That cause was not confirmed, but no link failed so once the script waited 2 s.

## Wrong turns

The first MPI jobs lost almost nothing, because their buffers were stored before the fault came. Now the rank itself stops its mount, right after a write.

Links of 24 damaged files in one directory took minutes, since each waits 4 s under the kernel's lock on it ([SI1](bugs/SI1-open-waits-again-for-a-dead-holder.md)). Each file got a directory of its own.

Finding 1 was first blamed on finding 2, because 22 of 64 reruns over such a partial release failed. But those programs had started together with the holder, which is LC3.
When they started 7 s later, all 32 files ended sound, seven of them over a partial release.

A partial release could not be staged with `kill -9`. It took a pause, and calls to `fsync` that were a few milliseconds apart.

## What was not tried

Frozen virtual machines, old kernels, NFS, separate machines, 16+4+8, and disks of a real size. Most runs of the synchronous check were not repeated.
