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
can move the size any more (`outlast_changes` in `client/src/data/file.rs`). Whatever moves it later is concurrent with the call, and may count as coming after it.

- A killed truncate can only land under its bar, so the mount waits for the bar to end. This was a second hole, which nobody had seen.
- A write sends its record only after k + 1 members have staged it, while its caller lived. So the mount asks each group for the file's **frontier**: the furthest reach of any cut, record or staged fragment.
  It then waits for the size to get there. A live write does so within its own two rounds.
- Any read quorum shows the records that were sent in the group's present epoch. One of an earlier epoch may have left no trace there, so the mount first has the file's earlier epochs **settled**.
  That is the second half of a lock's fence, and ends no epoch. It is done once for each epoch while the file is open.

If the earlier epochs are not settled in 5 s, or the frontier is not reached in 5 s more, the call goes on in doubt. A truncate to another size is carried out as ever. One to the same size first has the file's groups fenced, as for a lock, which ends the dead write.
It fails with `EIO` if the size has then moved. So the timer chooses between a wait and an error, and never decides an answer.

Two other ways were weighed. A bar at each announcement would stop a file's writers for every `fallocate`, `chown` and copy, and have those take turns. A cut to the same size would cut off appends that nobody had asked to cut.

An announcement that fails now also withdraws a spare one, whose sizes could otherwise have been taken for this call's.

The first fix did without the settling, and that gap was then staged at 1+2. The record's one holder was cut off, the other two freed what they had staged, and the truncate succeeded.
The holder came back while another member was paused, and the write was filled in beyond the end. That fix also waited only 2 s, which is less than a drain holds up a live write, so a drain gave `EIO`.

## Test

`node/tests/service/same_size.rs` stages each order on simulated machines, and has that gap, a drain, a restart, a server that is down and 512 calls at once. `as_root_an_untraced_users_truncate_…` and `as_root_an_unseen_callers_truncate_to_the_same_size_…` in `cli/tests/cluster/mounted/rollbacks.rs` race real ones,
and seldom hit the moment. `as_root_a_staged_record_cannot_land_…` in `mounted/applications/guests.rs` sends the two rounds by hand, and fails every time if the mount does not wait.

## Cost

For a caller whose thread is known, one look at `/proc` for each announcement, in place of a `stat`.

For the others, each truncate, `O_TRUNC` open, `chown`, `fallocate` and `copy_file_range` of an open file takes one more round to the servers, or two if the file goes beyond its first group. It also waits for a truncate that is
under way, and for the furthest write that is making the file longer. If that write is dead, it waits 5 s, once. No writer is held up.
The first such call after an open or a new epoch takes five or six more rounds, one of which stores a fact in each of those groups.

Their `ftruncate` to the file's own size no longer takes a bar and a cut. But it takes a fence if such a write is left over, or if earlier epochs cannot be settled, as beside a write in doubt, on full disks, or at 1+2 until a silent member has been replaced.
It then fails with `EIO` if the size moves during the call, or if the fence is not complete by the deadline. Anyone who has a file open for writing may now set its mtime alone to the present, as a write would.
The wire format has one more request.
