# The write buffer

**Problem.** Libraries write in calls of 4 to 128 KiB, and each call cost a round trip and a sync on ten servers. In 8 KiB calls the
checkpoint ran at a twenty-fifth of its rate in 1 MiB calls. This note is about the buffer itself: `client/src/session/buffer/`.

## Choices

- **Two sets of disjoint ranges**, waiting and in flight. A write merges with the waiting ranges that it touches, and a range is not sent
  while it overlaps one in flight. Without that wait, a record that was sent again after a reset connection undid a later write.
- **Records are ordinary writes.** Each carries a `Change`, the same object that ties a write to a lock, so every attempt checks the
  lease, and a lock leaves only after the buffered writes made under it. The record protocol did not change.
- **A read copies what the buffer has before it asks the servers.** If its range changes meanwhile, it could show half of that change,
  so it drains the buffer and reads again. The kernel's write-back cache was not an option, because it sends whole pages.
- **A call that goes around the buffer shuts out only its own range.** Shutting out the whole file would send the other writers around
  the buffer too, and each of them would then shut out the next. That was reasoned, not measured.
- **A loss is sticky** for the descriptors that were open, because any `close` of a copy, as in a forked child, would otherwise use the error up.
  The close of an exiting process does not count as a report. gfortran ignores the error of `close` (seen by injecting one with `strace`).
- **Memory:** 28 MiB for one user and 56 for all, with 20 MiB of one user's encoded records in flight.

## A wrong guess: knowing the size is enough for netCDF

Classic netCDF reads each block before it writes it, and I expected those reads to be past the end. But it fills each variable first, so it reads
back bytes that have left the buffer. With the buffer alone, 89 MiB took 28 s. Caching the megabyte that the only opener is rewriting made it 4 to 6 s.

Seconds, with a debug build, 10 servers and one buffered mount, on a machine with a load of over 100 on 32 cores. Two runs, the second with read-ahead merged.

| program | size | seconds | local disk |
|---|--:|--:|--:|
| netCDF classic | 89 MiB | 4.1, 6.3 | 0.6 |
| netCDF-4 with deflate | 57 MiB | 2.3, 2.9 | 2.2 |
| Fortran, unformatted rows | 93 MiB | 0.28, 0.31 | 0.09 |
| Fortran, formatted | 17 MiB | 0.92, 0.94 | 0.44 |
| Fortran, direct access, 5,000 records in scattered order | 3.4 MiB | 1.2, 1.2 | 0.02 |

The kernel sends one request for each write (5,019 for 5,000 calls, on Linux 7.3), so there was no probe of `security.capability` to remove.

## The checkpoint

At `2596c84`: 20 servers, 16 mounts and 64 ranks on one 32-core virtual machine, with every byte read back. MiB/s in each of three runs.
The machine's host was contended, and its speed fell by half during the first run, whose last five rows are not comparable with its first.

| | 1 | 2 | 3 | median ratio | bar |
|---|--:|--:|--:|--:|--:|
| unbuffered, 1 MiB calls | 2,204 | 1,229 | 1,173 | | |
| buffered, 1 MiB calls | 2,399 | 1,186 | 1,275 | 1.09 | |
| 64 KiB calls | 2,424 | 1,345 | 1,437 | 1.10 | 0.8 |
| 8 KiB calls | 2,008 | 1,211 | 1,128 | 0.96 | 0.6 |
| interleaved 47,008-byte records | 262 | 508 | 669 | **0.41** | 0.45 |
| one rank, 1 MiB calls | 290 | 697 | 793 | **0.57** | 0.6 |
| one rank, 4 KiB calls (unbuffered: 3.3, 1.7, 2.0) | 70 | 73 | 83 | 42 times | 10 times |
| links capped (raw 477), 8 KiB calls | 236 | 367 | 371 | 77% of raw | 68% |
| the same, with one server at a tenth of its speed | 275 | 333 | 368 | 1.01 times as long | 1.15 |

Two medians miss their bars narrowly. Interleaved records cannot merge, because neighbours come from different mounts, so each still costs a record.
The largest mount peaked at 205 MiB, reads included. With capped links the longest `fsync` took 1.0 to 1.9 s.

## Tests that could not fail

I removed eight rules in turn. Three tests still passed, because they left their races to chance: half-seen writes, the order of overlapping records,
and the drain at SIGTERM. They now stage those races. The first staging of the last one hung by its own fault. It started servers from a process that had the file
open, and closing the inherited descriptor at `exec` waits for the buffer. Programs will see that too: starting a child waits for the parent's buffered writes.
