# Testing write-behind and spare seats together

Both mechanisms change what a returned write means, so they were tested together, on real processes, from the manual alone: the tests' author read neither the source nor the design entries.
[The promise check](../testing/audit/STREAMS.md) records every call of a small main job under faults, and judges each byte.

## How the judge got its rules

A checker of write-behind can excuse nearly anything with "a node died". The rules were therefore written from the failed node's side.
A descriptor that a fault struck has a claim from its first unsaved byte to 64 MiB past its last write. An `EIO` must touch a byte of that claim which no sound write has filled.
A successful rename or link ends the excuse, so a wrongly published file shows as an unexplained `EIO` afterwards. That is how finding 2 appeared.

Three first guesses were too strict, and the manual allows what they flagged:

- A node that has lost its lease refuses changes to its old sessions, so each program now gets a session of its own.
- `syncfs` reports an earlier loss in any file of the mount, as Linux does for local disks.
- A write that is under way under a lock when the lease lapses gives `EIO`. A synchronous mount did the same in one of three tries.

## What was found

| | Finding | Seen by | State |
|---|---|---|---|
| 1 | A node was cut off with buffered bytes, and a rerun rewrote the file and synced. From then on, that node alone gave `EIO` for reads, `fstat`, writes and every `close` of the sound file. | The check, in all of its first six runs with pauses or cuts | Fixed |
| 2 | After a writer's death, any truncate that left the lost run in place, even to the same size, let a rename or link publish the file. Reads still gave `EIO`. | The check, in four runs, then by hand | A fix passed the nine cases by hand, and two one-minute runs of the check. The service now marks the file at the writer's end, whatever truncates follow. |
| 3 | `fsync` of a writable descriptor that had not written hid a loss. | By hand | Fixed on a node that has not written the file. On one that has, only a read-only descriptor reports the loss, and the judge follows that. |
| 4 | A mount without `--write-behind` renamed, linked and synced a file with a loss. | By hand | Changed; one run of the check with such a mount passed |
| 5 | If the servers are away for longer than `--deadline`, a live mount drops its buffers, even with no call waiting. The bytes give `EIO` for good, though no node died. | By hand | [Fixed](claims-in-use.md#a-live-node-keeps-its-buffers) |
| 6 | A program that opens a file after its writer's death and takes an `fcntl` write lock reads the lost bytes as zeros, even if it never writes. | By hand | [Narrowed](claims-in-use.md#a-rerun) to MPI ranks, for data sieving. It is an exception to "never zeros", and in the manual. |
| 7 | The first read, rename or `fsck` of each file with a dead claim waits 4 s on each node, however long ago the writer died. | By hand | Costs only time; not tried again |

The check never saw zeros, older bytes, garbage, a wrong size, or a flush over a later change. Nothing was found against spare seats.

## What was tried

The testing took 80 minutes on three busy cores, over seven builds. Codes were 4+2+1, 8+3+4 and 8+2+4.

Thirteen long runs of the check, of 1.5 to 7 minutes each, recorded over 530,000 calls and 370 faults. About 2,700 writes returned on a node that was cut off, so they really were buffered.
Four runs were clean. The other nine broke rules by findings 1 and 2, or by the first guesses above, as far as their witnesses were traced. One of those also lacked the preload library, so half of its readers did not start.
**No long run has been made on a build with all the fixes.**

By hand, with every byte compared:

| Where features meet | Result |
|---|---|
| 22 ways to save a stream, each followed at once by `kill -9` of the mount: syncs, closes of duplicates, unlocks of both kinds, renames and links on either node, `O_SYNC`, `O_DIRECT`, `msync`, `SIGTERM`. Eleven more while the stream stayed busy. | All saved. `fsync` on another node that has written the file itself does not save them, as the manual says. |
| A dead node's claim under `cp`, `tar -S`, `copy_file_range`, `SEEK_HOLE`, `fallocate`, truncates, appends, mappings, the trash and `stripeline run` | `EIO`, never zeros |
| The same claim, made beside two paused servers, through a compaction, an eviction, `migrate`, and the draining or wiping of all nine servers in turn | Still `EIO`; `migrate` refuses the file |
| 2,700 random calls of 20 kinds on three mounts against an exact model, with and without trusted clocks | No difference |
| A quota, even disks and uneven disks, filled by one or six ranks in three call sizes | The write fails, and every accepted byte reads back |
| MPI-IO, independent and collective, and HDF5, under OMPIO and ROMIO: the mount is killed, and five ranks rerun what four began | All eight end with a sound file. Only three had lost bytes, none of them HDF5's. |
| 23 rounds of writes around down servers, and then M servers dead, wiped or put back in time together | Every byte reads back, and health returns |
| 226 changes to files in the read cache, also while the reader's mount is paused or cut off | No stale byte |

The other promise check ran on the defaults too. `network` and `cached` passed, and `names` broke only P19, by the known [D17](bugs/D17-unkillable-waits.md). On a later build, `gathered` and `cached-virtual` passed. Its other runs were not repeated.

## What was not tried

16+4+8, power cuts that drop a server's unsynced pages, `recover` and `end-run` under buffered writes, the C API, kernels before 6.18, and a server that stays down past the long grace.
Disks that others fill while bytes are buffered were tried once, but the flush still found room, so that error path was not reached.
