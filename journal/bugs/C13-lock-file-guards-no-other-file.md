# C13. A node that had lost its lock file went on writing the data

Status: fixed

## How it showed

A program held `flock` on one file and wrote another. Its mount was paused past its lease. After waking, it overwrote what the next holder had synced.

## Cause

Lost locks were kept by file, and a lapse fenced only the locked files.

## Fix

While a user holds an exclusive lock on a mount, all that user's changes there depend on the lease (`client/src/session/eviction.rs`). Writes need it for each attempt,
and a lapse fences every file that the client has open. Requests to the service name it, and are refused as they are applied once it has ended, so a rename that was
already on its way is stopped too. The user gets no capability to write. After a lapse this lasts until the descriptor that held the lock is closed, even for a file that
the program has locked again by itself. An append's own lock and shared locks evict nobody. Root's locks guard every user: see C30.

## Test

`lapses::a_user_who_has_lost_a_lock_file_changes_nothing_until_it_is_closed`, and the two tests after it, in `crates/node/tests/service`.

## Cost

- The user's unrelated jobs on that node get `EIO` until the holder ends. A daemon that keeps a lock for ever must be restarted.
- While a user holds such a lock, that user's writes on that node wait once the service has been silent for 15 s, and `stripeline run` sends them through the kernel.
- A dead holder's locks wait for a write in doubt in any file that its node had open.
- `Credentials` gains a field, on the wire and in the log.
