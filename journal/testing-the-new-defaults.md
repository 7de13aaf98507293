# Testing the new defaults

Write-behind, spare seats and the read cache became the defaults together. A model then tried for an hour to make them lose data or answer wrongly, on real processes and three busy cores.
It worked from the manual, and read no product source. [The earlier round](testing-write-behind.md) lists what it had left untried, and this one began there.

Three builds were used: the first with the new defaults, and two later ones in which a stream keeps its latest bytes. The table says how those builds behaved. Fixes that came after them were not tried.

## What was found

No read gave stale or foreign bytes, and no synced byte was lost. All findings are in write-behind.

| | Finding | How to see it |
|---|---|---|
| 1 | **A successful `fallocate` is undone.** It seems to take a silent node's claim for the file's size, and so does nothing. `ftruncate` is right. | A node buffers 900,000 bytes and pauses for 9 s. Another allocates 1,000,000. After the first wakes and closes, the size is 900,000. A rerun that allocates after a death, and writes less, meets it too. |
| 2 | **A rerun through the direct path does not mend the file.** All its calls succeed, but the size still covers the dead claim, and the end and a rename give `EIO`. | Kill a mount under a stream. Rewrite every byte with the C API, or under `stripeline run` with `O_DSYNC` or on a synchronous mount. |
| 3 | **A flush replaces a later `mtime`** that another node has set. And a buffered write moves `mtime` on no node until it is flushed. | Stream, call `utime` on another node, and close. Synchronous mounts are right. |
| 4 | **A live mount drops returned writes when others fill the disks,** though room is back 12 s later. Each stream lost 4 to 12 MiB, with `ENOSPC` from `fsync` and `EIO` from reads. | Shrink three of seven disks to what they hold, beside four streams. |
| 5 | **`sendfile` gives `EIO` on a sound file,** on a mount that has just woken fenced. It takes up to 44 s to give up its claims, `SEEK_DATA` and `sendfile` wait for that, and the read gate gives up after 5 s. `pread` is right. | Two long runs of the stream check. By hand, replacing a server and killing the leader during the pause gave a wait of 5 s, but no error. |
| 6 | An append beside a node that is silent for 6 s lands at the end of its claim. When the node returns, the file has 3.3 MB of zeros before the append. | As in 1 |
| 7 | Lost bytes become zeros once any descriptor on a rerun's node closes, even ahead of a rank that has not synced. The manual speaks of the rerun's own `fsync` or `close`. | Write part-way into a lost run, and close another descriptor that has written elsewhere. |
| 8 | A rerun through a shared mapping faults on the lost pages, so it must truncate first. | As in 2 |
| 9 | **A loss appears after the file was published.** The unwritten end of a claim read as a hole, and a rename and two links succeeded. Twelve seconds later, `fsync` on the same node reported that byte as lost. | Once, in the stream check on a later build. The holder was paused 2 ms into its `fsync`. One server was then wiped, its replacement paused, and the holder fenced. Not reproduced. |

Findings 1, 2 and 6 share a cause that a new feature can meet again: a size that includes a claim is fit to report, but not to act on.

## The stream check

| Code; servers | Also | Calls | Faults | Result |
|---|---|---|---|---|
| 4+2+1; 9 | | 48,031 | 42 | Finding 5 |
| 4+2+1; 9 | Trusted clocks, `stripeline run` | 46,558 | 43 | Clean |
| 4+2+1; 9 | Only pauses of mounts, beside replacements and elections | 17,127 | 40 | Clean |
| 2+2; 5 | | 64,155 | 49 | Clean |
| 8+3+4; 17 | Trusted clocks, `stripeline run`, a synchronous mount | 32,831 | 40 | Clean |
| 16+4+8; 30 | No drains, old disks or crowds | 30,331 | 41 | Clean |
| 8+2+4; 15 | Trusted clocks | 64,619 | 41 | Finding 5, and a false alarm |
| 8+2+4; 16 | A later build; trusted clocks, `stripeline run` | 32,454 | 48 | A false alarm |
| 4+2+1; 9 | A later build; pauses and cuts, `stripeline run`, a synchronous mount | 47,850 | 38 | Clean |
| 4+2+1; 9 | A later build; trusted clocks | 60,408 | 40 | Finding 9 |

The false alarms, and a review of the judge, are in [the changed tests](changed-tests.md#a-second-reading-of-the-checks-of-write-behind).
Another checker of the main job, on a sparse 512 GiB file at 8+2+4, broke no rule in 112 checkpoints and 20 faults.

## The read cache

| Test | Result |
|---|---|
| 1,837 changes of 17 kinds, among them mappings, appends, `fallocate`, exchanges, the trash, `migrate` and `stripeline run`. Readers used `pread`, mappings, `sendfile` and `stripeline run`, while their mounts and the leader were paused or cut off, or the leader killed. One of four runs did not trust clocks. | 18,140 reads outside any change, all exact |
| The leader and a spinning reader, cut off or paused together or alone: 16 rounds | No stale byte. A change waited up to 8.3 s. |
| A writer keeps its descriptor through a lapse or a metadata restore, in seven ways, and then writes | No stale byte. Counts of traffic show that the file was cached before its open, and not while it was away. |
| An idle or paused reader through a restore, an election or a restart of all daemons, with 0 to 2 changes before it and 0 to 3 after, and size and `mtime` kept the same | No stale byte |
| Programs and scripts that are rebuilt on one node and run on another; 6,250 reads of a sparse file; small files with lost claims | Exact, or `EIO` for lost bytes |

## Write-behind and spare seats

| Test | Result |
|---|---|
| 24 power cuts of all servers, 13 of them on a later build, on drives that drop or tear unflushed writes. Each came just after a sync, most beside paused servers, and many took the mount too. | Every synced byte was there. Others read back or gave `EIO`. |
| `end-run` and `recover` while a cut-off or dead node holds bytes | `EIO` for just those, and a rerun mends the file. The live node's bytes landed after the restore. |
| The C API: 2,650 calls against an exact model, and the mount's death after each kind of sync | Exact |
| `cp`, `tar`, `rsync`, `git`, SQLite, `gcc`, `sort`, `tail -f`, `mkfs.ext4`, and netCDF's and HDF5's tools, across two nodes while servers restart | Exact |
| Growth from 11 servers to 17, and so from 8+2 to 8+2+4. 32 servers with no `--code`, which get 16+4+8. In both, two servers stay down past a long grace of 30 s, and then M more die. | Every byte read back |
| 18 ways to change bytes that another node has buffered, while it is live, paused, cut off or dead | Findings 1 and 6 |
| 18 ways to rerun; 45 ways to set a size around a death; reruns that themselves die, three times over | Findings 1, 2, 7 and 8 |
| Followers that map or read ahead of a stream; lazy and forced unmounts; shutdowns during an outage | Exact |
| On the later builds: 12,442 rewrites, gaps and reads against an exact model, then a death; rivals and reruns of such streams; twelve ranks that truncate and open together beside a stuttering leader | Nothing new |
| `explain`, as three users, as a squashed root and through a subdirectory mount | Nobody saw another's checkpoint |

## A wrong turn

The first tests of full disks and of small files lost nothing, because they had nothing buffered. The script that held the descriptors also started `nft` and `mount`, and each child's `exec` closed its copies, which flushes a stream.
A test of write-behind must keep its writers in other processes than its faults, and should show that some bytes really were lost.

## What was not tried

Frozen virtual machines, old kernels, MPI-IO, a read cache that is full, and separate machines. The long grace was shortened from its 15 minutes.
