# Shared mappings by default

## The problem

`MAP_SHARED` gave `ENODEV` unless the mount had `--shared-maps`. So `numpy.load(mmap_mode="r")`, scipy's netCDF reader and SQLite's WAL failed. The kernel has one switch for reading and writing,
and it writes whole pages back, so a page could undo bytes that another node had written since it was read in.

## The options

| option | verdict |
|---|---|
| Allow a writable mapping on one node at a time, and refuse the fault elsewhere | FUSE does not report `mmap`, and a page that one process has read in can be stored to by another with no request. To tell a writable mapping from a private one takes a scan of every process's `maps` at each fault. To refuse both would break private mappings that work today. |
| Recall dirty pages before another node's write gets its version | A paused mount misses the recall, and its page undoes the write when it wakes. |
| Keep a checksum of each page | It shows a conflict, but can then only drop the stores. |
| **Keep a twin of each page, and write the difference** | Kept. It needs no privilege, no clock and no refusal, and any number of nodes may map the file. |

Twins alone are slow, because data often equals the old bytes here and there: random bytes over zeros make 16 runs in a page, and small integers 512. So a write-back with over 16 runs takes the hold that a running program takes,
which keeps other nodes' writers out. It reads the present bytes, lays the runs over them, and writes once (`client/src/session/write_back.rs`). If it cannot have the hold, it [merges in other ways](bugs/US1-memmap-flush-hangs.md), or writes each run.

## Measured

One process stored random bytes to a new file and called `msync`, with twelve servers on eight cores. One run each.

| | MiB/s |
|---|--:|
| whole pages (`--shared-maps`), 128 MiB | 112 |
| twins, with the file to itself, 128 MiB | 73 |
| twins, while another node has the file open for writing, 2 MiB | 0.8 |

The last row is why the flag stays. It suits a job whose nodes all map one file, and never share a page.

## What we got wrong

Surplus twins were first evicted in the background. Faults outran that, and a file of 1,300 MiB had 1,299 slots. A fault now waits for the eviction, and the same run has 1,024.

## A mapping beside two truncates

During its own truncate, a mount acknowledged every cut at or beyond that size and left the pages to the kernel. So another node's truncate could return while this node's mapping still showed the bytes.
That was found by reading, and a test then showed it in its second round.

| option | verdict |
|---|---|
| Skip only the mount's own cut | Callers that want one length share a cut, so its own can be another's too. |
| Evict as usual | The kernel writes no page back during an `ftruncate`. A dirty page would hold up the cut, which holds up the `ftruncate`, for 22 s. |
| Count a page as gone once an eviction sleeps on it, as the watchdog does | A store that waits for a write-back holds the page's lock, and maps the page before the eviction wakes. |
| **Evict before the truncate, and hold faults until it ends** (`fuse/src/kernel/pages/truncates.rs`) | Kept. No page can be dirty, so no notice needs an exception. Dirty pages beyond the new end are now written before they are cut off. |

Faults wait only 2 s for a truncate that the kernel has announced, because its caller may have been killed. If it comes later than that and a page has been dirtied again, the eviction sticks. The session then lapses after 20 s,
and the watchdog evicts around that page, which stays locked. The kernel writes it back or cuts it off when the truncate ends. So by reading, that costs time and no store. It was not staged.

## What is left

- A private mapping pays for twins too, if the file is open with `O_RDWR` on that node.
- Twins are limited for each file, and not for each user.
- A store takes effect when it is written back. So one that was not synced can land after another node's later write of the same bytes. It [no longer](sweeps.md) makes a truncated file longer.
- A store of the value that a byte already had is not written.
