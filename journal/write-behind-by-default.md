# Why write-behind is the default, with four bugs open

## The problem

Write-behind was to become the default only if seven conditions held, and otherwise to ship switched off. The last round closed these gaps:

| Gap | Now |
|---|---|
| An MPI rank read lost bytes as zeros under a write lock | They always give `EIO`. Writes under such a lock are synchronous. |
| Any close on a rerun's node erased the lost bytes after its writes | Only a descriptor that has rewritten the dead stream as far as it is known to go |
| An append beside a silent node left zeros | It waits for 15 s, and after that the gap gives `EIO`. |
| A thawed virtual machine's `fsync` missed a pending truncate | It fails. |
| Quotas counted claims, and only the core checked for room | Written bytes count, and a write quorum promises room. |

**Three of the conditions still do not hold as they were written.**

| Condition | What breaks it | Result |
|---|---|---|
| A returned write never reads as zeros | [LC1](bugs/LC1-short-rerun-leaves-zeros.md): after a node's crash, a program rewrites the first of its lost bytes, stops short and syncs | **A wrong answer.** Ten bytes erased 1.26 MB in one test. |
| A loss fails a rename, and a rerun ends with a sound file | LC2, the gap before an append; LC3, a rerun that is taken for a rank of the dead run | `EIO` until the file is truncated |
| A full disk fails the write, and not only the close | RM1: another program fills a disk, a server restarts, or the writer is silent while the disks fill | `ENOSPC` from the close, and `EIO` for those bytes |

None of them touches a byte that was synced.

## Options

| Option | Verdict |
|---|---|
| Off by default | It is what the plan asked for in this case. The reference checkpoint then takes [about twice as long](where-the-time-goes-8aa250e0.md), which is over the minute, and calls of 8 KiB over twenty times. |
| Never release a dead stream | No zeros, ever. But every rerun in place, as by MPI-IO, would end with a file that is too long and cannot be renamed (`claims-rerun-no-takeover`). |
| Release only if the whole stream was rewritten | It would stop the small patch, but not a rerun that stops short. A job that resumes in the middle of its output would never mend the file. Not built. |
| **On by default, with LC1 in the README** | Chosen. |

The first two conditions contradict each other. A stream that wrote ten bytes more and one that wrote a megabyte more leave the same disks. A rerun of ten bytes must end the first with a sound file, and must not end the second.
So no design of stored claims meets both, and waiting for one would mean never to write behind. The other three bugs give errors, and look fixable.

This is a judgement, and it departs from the plan's letter. `mount --synchronous` and `setstripe --no-buffered` give the old promise whole. A job that deletes or truncates its unfinished file before it runs again meets none of LC1 to LC3.
