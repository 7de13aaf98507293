# L51. An append that is held up beside a truncate and a compaction fails

Status: partly fixed

## How it showed

It was recorded as a cost of [D6](D6-append-beside-a-truncate.md), and a review staged it. A node is cut off or paused for some seconds in an append. Meanwhile another node truncates the file to a size *beyond*
that append's offset, and writes so much to its chunk that it is compacted. The append then fails with `EIO`, long before its deadline. No byte is wrong, but such a fault should cost only time.

## Cause

An append stays in the generation that it measured. Its bytes belong beneath the later writes, which the compaction has merged with holes, so no member may store it.

## Fix

An append that has only staged its fragments measures the file again and starts over, since those never take effect.

One that has sent a record still fails: it was held up between its rounds, or between two of its chunks. Its bytes may have landed and been read, and nothing records that once they are compacted.
To start over could then store them twice, and to succeed could lose them. A fix needs members to remember which appends a compaction has merged, which was not built.

## Test

`an_append_that_has_sent_no_record_starts_over_…` and `known_bug_l51_…`, in `node/tests/service/late_truncates.rs`.

## Cost

None.
