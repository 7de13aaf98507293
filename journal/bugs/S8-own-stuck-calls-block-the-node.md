# S8. A user's own stuck calls blocked the node's other users

Status: partly fixed. Stuck mapped pages still delay last closes

## How it showed

One user's writes were stuck at her own limit. Another user's `mkdir`, asynchronous write or rename then took up to 13 s.

## Cause

Three causes. If she had filled `$TMPDIR`, the threads that read all users' requests waited for her budget. Her asynchronous writes took all of the mount's background requests.
And her rename between directories waited 5 s for its file's size, while the kernel held its one lock for such renames.

## Fix

- A write that cannot be parked waits only while its user's budget is moving, and then fails with `ENOBUFS`.
- Asynchronous calls no longer use background requests: see [D2](D2-async-append-scrambled.md).
- A rename's lookup waits 250 ms for a size. If that runs out, that user's renames do not wait at all for 5 s (`fuse/src/patience.rs`).

With `--shared-maps`, stuck writes of mapped pages can still take the background requests, which delays other users' last closes, and so the release of their `flock`s.
The kernel has one limit for both kinds of request. Raising it has not been tried: the mount may not refuse mapped pages, so that limit is all that bounds the memory that they take there. Stuck buffered writes are
[S20](S20-directory-rename-waits-for-others.md) and [S21](S21-stuck-buffer-holds-the-rename-lock.md).

## Test

`cli/tests/cluster/mounted/stalls.rs` has the full directory and the rename. D2's test fails if background requests return. `known_bug_s8_…` shows what is left.

## Cost

During a stall, a full `$TMPDIR` fails writes that used to wait. A file that is renamed while its servers are slow may be shown as `(deleted)` in `/proc/PID/fd`.
With two of six servers paused, that was seen in two renames of three.
