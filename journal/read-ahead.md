# Read-ahead

Its leases have since been replaced by [leases with recall](byte-leases.md).

## The problem

Every read cost a round trip to several servers, so `tar` read a file at 17 MiB/s, and a restart in 8 KiB calls ran at 6% of
the rate in 1 MiB calls. A cache must keep promise 3 (a read sees every write that has returned) and promise 6 (reads
and writes do not ask the metadata service). Fortran opens files for reading and writing, so the open mode tells nothing.

## The choice: short leases at the storage servers

A lookup may ask for a lease on its range. The member then refuses changes to that range for 2.2 s, and the reader trusts the bytes for 2 s.
`testing/model/leases.cc` checks the rules. The first design had more of them, and these were left out:

| left out | instead |
|---|---|
| Renewal by comparing headers | A window holds at most half a second of its reader's pace. A reader that pauses fetches its window again. |
| Numbered leases, waived in each write | One random holder id for each run of reads, and a separate `Release`. Writes are unchanged. If the release is lost, the mount's own write waits like anyone's. |
| A flag in the answer that says "granted" | A member that grants nothing refuses the lookup, so no answer without a lease can be used. |
| A refusal that says for how long | A writer already offers its record again after 100 ms, and then up to every 500 ms. |
| Prefetching strides | A prototype had found that it made interleaved reads slower. |

## What the model found

- A restarted server cannot merely refuse writes for a term (`leases-without-start-silence`). An old disk may bring back a record that a
  settler had dropped, and reporting it makes it complete. So the server waits before it registers. The wait overlaps nothing but its own
  loading, and a clean stop cannot waive it, because an old disk would carry the waiver too. A new server does not wait.
- The model's first two versions failed with a replacement. Both were the model's own faults: it let a replacement count as a witness before it had surveyed
  its peers, and it let a record complete in an old epoch after a settler had dropped it.

## Measured

20 servers and 16 mounts on one quiet machine with 32 cores. 48 ranks read what 64 wrote in 1 MiB calls, from cold caches, and verify every byte.
MiB/s as the median of three (and the range), and the bytes that the mounts received over the bytes read.

| | `--no-read-ahead` | default | received |
|---|--:|--:|--:|
| 1 MiB calls | 2,052 (1,938 to 2,128) | 2,145 (2,097 to 2,195) | 1.05 |
| 64 KiB calls | | 1,952 (1,881 to 1,988) | 1.04 |
| 8 KiB calls | | 1,329 (1,281 to 1,464) | 1.08 |
| interleaved 47,008-byte records | 448 (444 to 493) | 469 (464 to 472) | 1.20, with and without |
| one rank, 1 MiB calls | | 1,137 (1,089 to 1,171) | 1.00 |
| one rank, 4 KiB calls | 5.9 (5.4 to 6.4) | 88 (84 to 89) | 1.01 |
| servers capped at 200 Mbit/s, 8 KiB calls | | 407 (404 to 411) | 1.10 |
| capped, 1 MiB calls | 446 (445 to 447) | 433 (429 to 439) | 1.05 |

In those runs every window was 1/32 of its run, so a lone reader took 512 MiB to reach the full window. A run that starts at the beginning of its file
now gets a quarter, because such a reader usually goes on to the end, where nothing is wasted.

A second set of three runs, with that change, on another such machine:

| | `--no-read-ahead` | default |
|---|--:|--:|
| 48 ranks, 1 MiB calls, MiB/s | 2,248 (2,241 to 2,306) | 2,263 (2,208 to 2,440) |
| 48 ranks, 8 KiB calls, MiB/s | | 1,550 (1,471 to 1,558) |
| one rank, 1 MiB calls, MiB/s | 120 (107 to 137) | 1,264 (1,236 to 1,270) |
| `md5sum` of 64 MiB, seconds | 1.87 (1.75 to 2.30) | 0.29 (0.27 to 0.31) |
| `tar` of it into a pipe | 4.50 (4.40 to 4.65) | 0.55 (0.46 to 0.73) |
| `dd bs=8k` of it | 4.65 (4.64 to 5.25) | 0.46 (0.41 to 0.57) |
| random reads of 4 KiB, a second | 1,736 (1,402 to 1,743) | 1,641 (1,479 to 1,645) |

Of 600 writes beside a reader that streamed through the same file on another mount, one took 105 ms and the others under 7 ms.

The lone reader reached 0.56 of the rate of 48 ranks, short of the goal of 0.6. Each cold 1 MiB read takes 8 ms there, so the window of 16 MiB may be what
limits it. The window's limit is now 24 MiB, which has not been measured.

## The limit on leases stopped a full-size restart

On 64 servers at 16+4, 384 ranks read 128 GiB in 8 KiB calls. It took 65 s, where 1 MiB calls took 9 s. Most ranks finished in time, and a
few crawled for a minute. The servers' logs showed why: two of the 64 had reached the limit of 16,384 leases for one user.

Two mistakes met there. Each lookup was a lease of its own, so the limit was really one on speed: about 7,000 lookups a second, and a wide code
sends twice as many. And a reader could not tell that refusal from the one that makes way for a writer, so it gave up read-ahead for a minute.
No test on one machine had a server that was so busy for two seconds.

Now a holder's lookups in one chunk are one lease, the limit is doubled, and a reader that meets it pauses for one term.

A second way to lose read-ahead was found by reading. A slow server gets its fragments up to seconds after their writes have returned, so a restart that
follows at once may hold a lease there first. That refusal also stopped all leases on the file for a minute, though nobody was waiting. Now it takes a second
refusal of the same write, which costs a writer that does wait one more retry, of 100 ms.
