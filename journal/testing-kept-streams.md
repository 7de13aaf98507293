# Testing kept streams

A stream may now rewrite and read its unsynced bytes in memory, and leave gaps. A model tried for 50 minutes to make that, and the changes that came with it, lose data or answer wrongly.
It worked from the manual, on real processes and three busy cores, and read no product source. It went on from [the round before](testing-the-new-defaults.md).

The builds were `ee1b03ce`, `476f94ba` and `4d9ec8f6`. Most tests ran on only one of them, at 4+2+1. Later fixes were not tried.

## What was found

No read gave stale or foreign bytes, and no synced byte was lost.

| Finding | How to see it |
|---|---|
| **A quota can refuse a write far too early.** In two runs that tried again after an `fsync` and 3 s, the rest fitted. | Under a limit of 20 MiB, one descriptor rewrites, fills a gap, and then skips 1 MB before each 100 kB. It got `EDQUOT` after 3.3, 13.7 and 19.6 MiB. A plain stream of 1.5 MB calls once got it after 17.2. |
| **One writer can overshoot a quota by more than one call,** which is the manual's bound. | Calls of 1.5 MB reached 23.9 MiB of 20, in two of nine tries. |
| A write that waits for full disks until the deadline gives `EIO`. The manual says `ENOSPC`, as `fsync` does. | Keep three of seven disks full beside four streams. |
| After a lost claim, `fsck` ends by advising to bring back a server or disk. Its lines about each file are right. | Kill a mount under a stream. |

All four have since been dealt with: see [quotas](quotas.md#under-write-behind) and [promised room](promised-room.md).

Synchronous mounts stopped at 19.6 to 19.9 MiB every time. Every write that a quota had accepted read back, where that was checked.

## The earlier findings

| | Finding | On `476f94ba` |
|---|---|---|
| 1 | `fallocate` is undone | Fixed |
| 2 | A rerun through the direct path does not mend the file | Fixed |
| 3 | A flush replaces a later `mtime` | Fixed. A buffered write still moves `mtime` late, as the manual now says. |
| 4 | Full disks drop returned writes | Fixed if room is back in 12 s. Past the deadline, bytes are lost and reported. |
| 6 | An append beside a silent node leaves zeros before it | Still there |
| 7 | Another descriptor's close turns lost bytes into zeros | Still there |
| 8 | A mapping faults on lost pages | Still there |
| 9 | A loss appears after the file was published | Not seen in two more runs of its seed. It was rare before, so that shows no fix. |

Finding 5 had no test of its own, and did not come up in the stream check.

## Kept streams

| Test | Result |
|---|---|
| 91,139 calls on 776 files against an exact model, through five descriptors on three nodes. They rewrite, skip, fill, read past the end, truncate, append, lock, map, seek and copy. Runs had pauses, cuts, server restarts, `stripeline run`, mounts with no gate or tracing, and both kinds of clocks. | Exact, but for one size that covered a silent node's claim |
| 130 of those files ended with their node's death, and 34 lost bytes | Exact or `EIO`. Synced bytes were there, and no file with a loss could be linked. |
| Ranks on two nodes fill interleaved cells out of order and read each other's, beside pauses, cuts and deaths | No stale byte |
| A holder spins on reads of its bytes, a gap and the end. It is paused, or cut off from some or all servers, or they restart. Another node then changes the file in 11 ways. | No stale read with trusted clocks. A change waited up to 6.6 s. |
| 16 changes by a rival to a stream with gaps, whose node is live, cut off, paused for up to 25 s, or dead | Earlier findings 1, before its fix, and 6 |
| Kept bytes are synced in 12 ways and rewritten, and the node dies | All read back as rewritten. With no sync they gave `EIO`. |
| 60 programs with gaps die with their node and run again in place, in five ways. 33 had lost bytes. | Sound files of the right size |
| Files with hundreds of gaps, some with a loss, go through thousands of overwrites, two removals of servers, and two more deaths | The same bytes, and the same ranges lost |
| h5py, netCDF4, `nccopy` and `ncrcat`, beside followers, pauses, cuts and restarts: 21 files | Equal to those made on a local disk |
| 315 MB in one stream. Six streams, and the exact model, on a mount whose `sysinfo` is mocked to show 256 or 64 MiB. | Exact. The mock cut the six streams' peak from 277 MB to 84. |

## The other changes

| Test | Result |
|---|---|
| All servers are away for 25 s, under a deadline of 10 s, while programs sync, close, rewrite, truncate or rename | Waiting calls gave `EIO`. Every returned write landed, beneath any later change. |
| 18 renames and exchanges of directories, at once and 20 s after a death | `EIO` exactly when a loss lay below |
| 28 ways to set a time around a stream, whose node is live, paused or cut off | Right |
| Streams of about 100 MiB at 16+4+8 with up to three servers away, then overwrites, a truncate, and four dead servers or two wiped ones. The size of the records was not checked. | Exact |
| File handles after remounts, moves and deletes, also on a mount of a subdirectory | Right. There the handle of the file system's root opens the subdirectory. |
| Eight ranks look names up while another node changes them, and six truncate one file, beside a stuttering cluster | No old answer in 881 rounds and 184 truncates |

## The stream check

| Code; servers | Also | Calls | Faults | Result |
|---|---|---|---|---|
| 4+2+1; 9 | Seed 9109, trusted clocks, the first build | 51,786 | 34 | Clean |
| 4+2+1; 9 | The same seed, with smaller files, on the last build | 38,573 | 42 | Clean |
| 4+2+1; 9 | Pauses and cuts of mounts, beside wipes and elections; trusted clocks, `stripeline run` | 26,967 | 48 | Clean |
| 8+2+4; 16 | `stripeline run` | 19,843 | 31 | Clean |

## Wrong turns

The first test of syncs lost nothing even in its control. One case overwrote a stored byte, and others unlocked a file or renamed a directory, which appears to store all of the node's streams.
A test of write-behind needs a control that loses bytes, on the same mount and at the same time.

Two reads of 1 MiB came back a little short after a death. They ended where the kernel splits a call, so the script now reads on, and demands `EIO` or the right bytes there.

A mock of `/proc/meminfo` changed nothing, because the mount asks `sysinfo`.

## What was not tried

Frozen virtual machines, power cuts under kept streams, MPI-IO, real shortage of memory, an NFS server, and separate machines. `ncks` and netCDF without fill values never came up in the draw.
