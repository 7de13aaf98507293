# S8. A user's own stuck calls blocked the node's other users

Status: fixed. The wait behind very many stuck mapped pages is listed under S21

## How it showed

One user's writes were stuck at her own limit. Another user's `mkdir`, asynchronous write or rename then took up to 13 s.

## Cause

Three causes. If she had filled `$TMPDIR`, the threads that read all users' requests waited for her budget. Her asynchronous writes took all of the mount's background requests.
And her rename between directories waited 5 s for its file's size, while the kernel held its one lock for such renames.

## Fix

- A write that cannot be parked waits only while its user's budget is moving, and then fails with `ENOBUFS`.
- Asynchronous calls no longer use background requests: see [D2](D2-async-append-scrambled.md).
- A rename's lookup waits 250 ms for a size. If that runs out, that user's renames do not wait at all for 5 s (`fuse/src/limits/lookup_timeout.rs`).
- With `--shared-maps`, 64 stuck writes of mapped pages took the background requests too. That delayed other users' `msync`s and last closes, and so the release of their `flock`s. The kernel has one queue for both kinds of request,
  so the mount must take in every page that is ahead of a close. It now allows 65,535 requests, which is the most that it can ask for. Only 64 of each user's writes go on at once, as before, and the rest wait in memory with no deadline (`fuse/src/ops/write_admission.rs`).
  Root's mount also lowers the kernel's limit on its dirty pages to 128 MiB, which bounds both that memory and the number of requests (`fuse/src/limits/dirty_limit.rs`).

With two of six servers stopped, a program tried to dirty 80,000 scattered pages. The kernel held it at 33,335, the mount grew from 25 to 114 MiB, and another file's `flock` passed to a second node in 2 ms.
All the pages arrived once the servers were resumed. The kernel lets each thread go a little beyond its limit, and 300 processes reached 35,551 pages. So some thousands may still fill the queue, which was not staged.
Meanwhile the stores to another file's mapping stood still too, until the servers were resumed. The kernel counts dirty pages by mount and not by user (`balance_dirty_pages`), and did so before, at a higher limit.
Only an answer frees a page, and the mount may give none for bytes that are not saved.

Stuck buffered writes are [S20](S20-directory-rename-waits-for-others.md) and [S21](S21-stuck-buffer-holds-the-rename-lock.md).

## An attempt at what is left

A lookup that cannot measure its file in time gives the kernel a fresh lane, and the kernel then drops the old entry as if it had been deleted. Instead, the mount was made to answer with the file's first lane, and to have the kernel drop the size in that answer.
Twenty open files at 1+2 were then moved to another directory, with seven of fourteen servers stopped for 9 s.

| Scene | As it is | With the attempt |
|---|---|---|
| No write is under way | 13 shown as deleted; another rename took 0.3 s at most | none; 0.3 s |
| Each file has a stuck write | 20; 0.4 s | none; 9 s |

So the attempt brings back the wait that this bug is about: with the same inode, the rename waits for the stuck write's lock while it holds the mount's. To keep the lane only while no write is under way would leave the second row as it is.
It would also have the kernel drop the sizes that are on their way to other calls, which is how a seek comes to go by an old one (K1). It was not kept then.

Lanes have since [gone](../far-size.md), so a renamed file keeps its path. While several users are active, a plain write that has been stuck for a second is answered and its caller held, which frees the lock.

## Test

`cli/tests/cluster/mounted/stalls.rs` has the full directory, the rename and `stuck_mapped_pages_do_not_keep_another_files_flock`. D2's test fails if background requests return. `a_file_that_is_renamed_while_its_servers_are_slow_keeps_a_path` is there too.

## Cost

With `--shared-maps`, the mount may hold a copy of up to 128 MiB of pages, and a large machine slows a mapping's stores down sooner than it did.
During a stall, a full `$TMPDIR` fails writes that used to wait.
