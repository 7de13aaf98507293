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

After a loss, the mount asks the leader in the background for epochs that the file's groups had not gone beyond when the last lost write was accepted (`meta/src/cluster/losses.rs`).
Another writer's record of a later epoch, unless it is a compaction, came after the lost write.
A read that meets lost bytes looks up their records, and those bytes become readable for good. If that happens to any bytes during a read, the read is made again.

The leader remembers the epochs in which each lease began to lapse, and the lapse ends those before any other node gets the file. They are the answer if the write was surely accepted before that.
A virtual machine that was frozen with its clocks accepts writes after its lapse, so this takes a trusted clock:

| trusted clock | why the write came before the lapse |
|---|---|
| The mount's | It buffers only while its lease stands by that clock. |
| The leader's | Nine tenths of the write's age exceed the time since the lapse. A frozen mount only understates the age. |
| Neither | Nothing can show it ([F1](F1-clocks-date-a-lost-write-too-early.md) has the proof). The answer is the present epochs. |

Two other rules were tried. Dating by age with any clock gave F1. Always naming the present epochs broke P11 again, in the promise check's run `lapses`, seed 86103.

If the epoch that the leader names still lasts, it now ends it. So an overwrite that follows the report of the loss is in a later one, even if nothing has fenced the file, as after a full disk, or if the leader is new, or the mount's clocks stood still.
Losses end one epoch of a group in 30 s at most, or any user could keep the group from deciding its writes.

Only reads are mended. `fsync`, unlocks, renames and `syncfs` still fail, because the other node may have appended where the lost bytes should be.

What is left is refused as before:

- Bytes that are compacted before this mount reads them. A compaction's record would have to say how old each of its bytes is. Comparing them with a copy of what lay beneath the lost write cannot work:
  an overwrite may repeat some of those bytes, and a byte that differs may come from an older write that failed and landed late.
- An overwrite in the epoch that the leader names. That is one that was made before the mount could ask, if the loss had no lapse or the leader has changed since, or within 30 s of another loss in that group.
- With only the leader's clock trusted, an overwrite while the mount was away, if it was frozen or was away for more than about ten leases.

An `O_TRUNC` or `ftruncate` by a caller that the mount cannot see is refused too, if it names the size that the file has without the lost bytes. It may be the kernel's own ([D1](D1-failed-async-write-truncates.md)),
and to forget the loss for that would let a later `fsync` succeed. A truncate by name ends the loss, and so does deleting the file.

We tried taking a compaction's epoch for that of its bytes. The overwrite could then be read, but so could what lay beneath a lost write (`a_compaction_does_not_pass_off_…`). That is a wrong answer, so it was undone.

## Test

In `node/tests/service/losses.rs`, `a_second_attempt_on_another_node_that_overwrites_the_file_can_be_read` and the five tests after it. The two `known_bug_a11_…` have the compaction and the truncate. `lapses` in `testing/audit/runs` showed the bug.

## Cost

One reading of the clock for each buffered write, and one request to the service for each loss, which may give the file's groups new epochs. `PastEpochs` is new on the wire. A read of lost bytes fetches them twice, and waits up to 5 s for the service's answer.

**Second reading, by a model.** Agreed. The attempt gave a wrong answer. A time for each byte of a compaction, which FD4 needs too, is still to be tried.
