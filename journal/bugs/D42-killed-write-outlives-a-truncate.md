# D42. A killed write outlived a truncate to the same size

Status: fixed

## How it showed

A writer was killed while its record waited at paused servers. On a mount that could not see its callers, a program then truncated the file to the one byte that it had, and the servers resumed.
The call succeeded, and the file had 4,000,001 bytes. That was 11 runs of 15 before every write was staged, and 1 of 12 since, with the pause moved to the second round.

## Cause

Such a truncate may be the kernel's rollback ([D1](D1-failed-async-write-truncates.md)), so it changes nothing if the size has moved since the announcement. That is right if a live writer has moved it.
But a write that had failed before the call must be cut off, and the mount cannot tell the two apart.

## Fix

Any mount now takes an announcement for proof if it knows the caller's thread, and that thread is in another call than `removexattr` or lacks `CAP_SETFCAP`. The truncate is then always carried out. That covers a user's own mount.

That left callers in another process namespace, and a root that cannot be traced. For those, the mount now waits at the announcement, before it measures, until nothing that was over
can move the size any more (`outlast_changes` in `client/src/file.rs`). Whatever moves it later is concurrent with the call, and may count as coming after it.

- A killed truncate can only land under its bar, so the mount waits for the bar to end. This was a second hole, which nobody had seen.
- A write sends its record only after k + 1 members have staged it, while its caller lived. So the mount asks each group for the file's **frontier**: the furthest reach of any cut, record or staged fragment.
  It then waits for the size to get there. A live write does so within its own two rounds.
- It takes a read quorum of members with no former, or all n caught up. A record of which those have no trace has too few fragments to be filled in, or with k = 1 was never sent.

If the frontier is unknown, or is not reached in 2 s, the call goes on in doubt. A truncate to another size is carried out as ever. One to the same size first has the file's groups fenced, as for a lock, which ends the dead write.
It fails with `EIO` if the size has then moved. So the timer chooses between a wait and an error, and never decides an answer.

Two other ways were weighed. A bar at each announcement would stop a file's writers for every `fallocate`, `chown` and copy, and have those take turns. A cut to the same size would cut off appends that nobody had asked to cut.

An announcement that fails now also withdraws a spare one, whose sizes could otherwise have been taken for this call's.

One gap is left in theory. Unlike a fence, the frontier stores no fact, and a fence for each such call would give all of a file's groups new epochs. The dead write can still appear beyond the end after three more faults:
the k - 1 members that were not heard (one at 1+2) all keep it; another gets it back from an old disk, or at 1+2 has lost its staged copy with its disk or its seat; and the settler then misses the answer of a member that lacks it.

## Test

`node/tests/service/same_size.rs` stages each order on simulated machines. `as_root_an_untraced_users_truncate_…` and `as_root_an_unseen_callers_truncate_to_the_same_size_…` in `cli/tests/cluster/mounted/rollbacks.rs` race real ones.

## Cost

For a caller whose thread is known, one look at `/proc` for each announcement, in place of a `stat`.

For the others, each truncate, `O_TRUNC` open, `chown`, `fallocate` and `copy_file_range` of an open file takes one more round to the servers, or two if the file goes beyond its first group. It also waits for a truncate that is
under way, and for the furthest write that is making the file longer. If that write is dead, it waits 2 s, once. No writer is held up.

Their `ftruncate` to the file's own size no longer takes a bar and a cut. But it takes a fence if such a write is left over, or if the frontier is unknown, as when m seats of a group change hands beside a member that is not caught up.
It then fails with `EIO` if the size moves during the call, or if the fence is not complete by the deadline. Anyone who has a file open for writing may now set its mtime alone to the present, as a write would.
The wire format has one more request.
