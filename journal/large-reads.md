# Reads in 16 MiB calls, and the last attempts on the scoreboard

## The problem

At `1b88fd9` the scoreboard read 1,945 MiB/s in calls of 16 MiB, against 2,269 at `60e3e56`, although it used less CPU ([every run](../bench/results/scoreboard-1b88fd9.jsonl)). Writes of that size took up to 200 page faults a MiB.

Unless a line says otherwise, the figures are three runs in turn on a virtual machine of 32 cores, with 64 servers and 64 mounts. Its host was busy during the first run of each set.

## The cause: the disk was freeing space

**A wrong guess:** read-ahead for large calls. With it a file was read at 2,570; 2,578; 2,350 MiB/s, and without it at 2,432; 2,625; 2,651.

But that driver could not reproduce the slowness at all, and it differed from the scoreboard in deleting nothing. So we read the scoreboard's own file three times, and counted the disk's discards:

| MiB/s (MiB discarded meanwhile) | first read | second | third |
|---|--:|--:|--:|
| 16 MiB calls, busy host | 2,136 (3) | 2,049 (6) | 2,630 (1) |
| 16 MiB calls | 2,565 (6) | **2,100 (1,917)** | 2,505 (2) |
| 16 MiB calls | 2,551 (6) | **1,980 (2,224)** | 2,513 (1) |
| after an overwrite, busy host | 1,937 (3) | 2,114 (2) | 1,553 (2) |
| after an overwrite | **1,277 (3,065)** | 1,911 (1) | 1,862 (2) |
| after an overwrite | **1,646 (2,045)** | 1,910 (2) | 2,021 (1) |

The scoreboard deleted the file with which it had sized a row. Its 2 GiB were freed some seconds later, and a read that met that lost a fifth, which matches the slow runs. One overwrite met 8.5 GiB of discards, and wrote 592 MiB/s for 1,200.
The scoreboard now keeps those files until the row ends.

**That corrects the benchmark, and not the product.** On a disk that discards at once, a restart just after a delete or an overwrite still pays. Sweeps wait only for bursts of writes, and a deleted file's do not wait at all, because its space must be back within a minute.
To let them wait for reads too would help a row of three seconds, but no job that outlasts their 30 s of patience. It was not built.

## Page faults

They are the first touch of a mount's buffers. On a small rig whose mounts were warm, 16 MiB writes took 10 a MiB. Huge pages for the heap (`GLIBC_TUNABLES=glibc.malloc.hugetlb=1`) took the mounts from 92; 88; 91 faults a MiB to 2,
and their CPU from 3.3; 3.3; 3.4 s/GiB to 4.1; 3.5; 2.9. So the faults are not the cost.

## What was kept

A buffer of read-ahead was reused only for a block of its own length. Now any block takes any buffer. Clearing pages fell from 13; 15; 16% of the mounts' samples to 8; 12; 10%, on a busy machine with 24 servers and 6 readers.
At 64 mounts their CPU was 4.3; 3.1; 2.9 s/GiB against 4.2; 3.4; 3.0, which is within the noise.

## What gained nothing

[large-reads.patch](large-reads.patch) has the switches. Rates are MiB/s.

| | rate | |
|---|---|---|
| **16 MiB reads** | 2,570; 2,578; 2,350 | The disks read 1.10 bytes for each. |
| hedging four times later | 2,187; 2,882; 2,457 | Still 1.10, so hedges do not fire. |
| no detours through parity | 2,518; 2,468; 2,666 | A sixth less CPU in the mounts, but detours are what passes a slow server. |
| requests of 4 MiB | 2,200; 2,403; 2,439 | |
| **1 MiB reads** | 1,372; 2,109; 2,208 | |
| blocks of at most 4 MiB; of 2 MiB | 1,702; 2,068; 2,336 and 1,602; 1,965; 2,331 | The second costs a quarter more CPU. |
| **1 MiB writes** | 778; 1,275; 1,294 | |
| commits twice as far apart | 920; 1,181; 1,244 | No fewer disk writes. |
| **A lone writer** | 152; 200; 208 | Seven disk operations a fragment, on ext4 with no journal. |
| the log written ahead of it | 240; 231; 217 | A sixth faster, for 3.1 bytes to the disk in place of 2.0. Left out for the wear. |

A server's profile is still flat. Writing and syncing take 32%, sockets 16%, and no function of ours 1%.

## Untrusted clocks

Small reads are slower than at `60e3e56`: 132 MiB/s against 191 for `disjoint-8KiB`, and 10.3 against 13.3 for `buffered-alone`. Each call asks servers for the time in both. This was found last, and not traced.

## The probe

`git apply journal/probe.patch` makes `bench/probe`, a throwaway that codes, sums, authenticates, sends and syncs a checkpoint's bytes behind a minimal FUSE mount. It does not encrypt file data, and has no quorums or recovery. Its options head its `main.rs`.
The scoreboard's figures are of `servers=64 clients=64 fuse=1 secs=3`, with `op=write`, `op=read`, and for a growing log `op=write log=append sync=twice`.
