# A11. A mount that has lost a buffer refuses bytes that another node has saved since

Status: partly fixed

## How it showed

A mount was frozen for 19 s with a write in its buffer. Another node overwrote those bytes and called `fsync`. With every server up, each later read of them on the first mount gave `EIO`, through new descriptors too (P11).
No answer is wrong, and other nodes read the bytes.

The promise check had excused this. It let a mount refuse any bytes to which it had lost a write, and did not ask whether that write was still the latest.

## Cause

The mount must not return what lay beneath a lost write ([C8](C8-read-after-a-loss-is-stale.md)), and it cannot tell that from a later write. The lost write never got a version, and a compaction
gives old bytes a new one.

## Fix

(The dating by age in the next two paragraphs was removed to fix [F1](F1-clocks-date-a-lost-write-too-early.md). The leader now always names the present epochs, so an overwrite that came before the mount reported its loss is refused.)

After a loss, the mount asks the leader in the background which epochs the file's groups were in when the last lost write was accepted. It names that moment by its age, and the leader keeps the last 64 epochs of
each group with their times (`meta/src/cluster/past_epochs.rs`). A lapse ends those epochs before any other node gets the file. So another writer's record of a later epoch, unless it is a compaction, came after the lost write.
A read that meets lost bytes looks up their records, and those bytes become readable for good. If that happens to any bytes during a read, the read is made again.

The fence's own epochs would not do. A virtual machine that was frozen with its clocks accepts writes after its lapse, above whatever was written meanwhile. By age, such a write seems later than it was, which only refuses more.
So does a delay, or a leader that has forgotten. Clocks that disagreed could make it seem earlier, which was [F1](F1-clocks-date-a-lost-write-too-early.md).

If the epoch that the leader names still lasts, it now ends it. So an overwrite that follows the report of the loss is in a later one, even if nothing has fenced the file, as after a full disk, or if the leader is new, or the mount's clocks stood still.
Losses end one epoch of a group in 30 s at most, or any user could keep the group from deciding its writes.

Only reads are mended. `fsync`, unlocks, renames and `syncfs` still fail, because the other node may have appended where the lost bytes should be.

What is left is refused as before:

- Bytes that are compacted before this mount reads them. A compaction's record would have to say how old each of its bytes is. Comparing them with a copy of what lay beneath the lost write cannot work:
  an overwrite may repeat some of those bytes, and a byte that differs may come from an older write that failed and landed late.
- An overwrite in the epoch that the leader names. That is one that was made before the mount could ask, if the loss had no lapse or the leader has changed since, or within 30 s of another loss in that group.
- An overwrite in an epoch that began within a tenth of the time for which the mount was away.
- An overwrite during a freeze that stopped the mount's clocks. Nothing can tell a write just before that freeze from one just after it.

An `O_TRUNC` or `ftruncate` by a caller that the mount cannot see is refused too, if it names the size that the file has without the lost bytes. It may be the kernel's own ([D1](D1-failed-async-write-truncates.md)),
and to forget the loss for that would let a later `fsync` succeed. A truncate by name ends the loss, and so does deleting the file.

## Test

In `node/tests/service/losses.rs`, `a_second_attempt_on_another_node_that_overwrites_the_file_can_be_read` and the five tests after it. The two `known_bug_a11_…` have the compaction and the truncate. `lapses` in `testing/audit/runs` showed the bug.

## Cost

One reading of the clock for each buffered write, and one request to the service for each loss, which may give the file's groups new epochs. `PastEpochs` is new on the wire. A read of lost bytes fetches them twice, and waits up to 5 s for the service's answer.
