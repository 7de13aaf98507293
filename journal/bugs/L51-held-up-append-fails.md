# L51. An append that is held up beside a truncate and a compaction fails

Status: partly fixed

## How it showed

It was recorded as a cost of [D6](D6-append-beside-a-truncate.md), and a review staged it. A node is cut off or paused for some seconds in an append. Meanwhile another node truncates the file to a size *beyond*
that append's offset, and writes so much to its chunk that it is compacted. The append then fails with `EIO`, long before its deadline. No byte is wrong, but such a fault should cost only time.

## Cause

An append stays in the generation that it measured. Its bytes belong beneath the later writes, which the compaction has merged with holes, so no member may store it.

## Fix

An append that has only staged its fragments measures the file again and starts over, since those never take effect.
So does one whose record every member has refused at its first delivery, because the floor was there already. That is the usual end of a pause that breaks no connection.

Any other that has sent a record cannot. Its bytes may have landed and been read, and nothing records that once they are compacted. To start over could then store them twice, and to succeed could lose them.
So **the compaction waits for the append** (`store/src/appends.rs`). An append holds its file's turn from before it measures until it ends. Before a server lays a chunk's first floor since a truncate to beyond
that chunk's start, it asks in its heartbeats who has the turn. It goes on once nobody has, or the turn has changed hands. No answer of a read rests on this, and no timer does.

## What is left

A chunk with more than half of `pile_limit` records, 8,192 by default, or whose overlapping records add up to over 64 MiB, is compacted at once, and an append that some member may have stored then fails as before. Such a chunk would soon refuse writes or could fill the disks, and writes must not wait for the
metadata service or for another node's append. To close that, members would have to remember which appends a compaction has merged, which was not built.

## Test

`a_compaction_waits_for_an_append_…`, `an_append_that_no_member_has_stored_starts_over_…` and `known_bug_l51_…`, in `node/tests/service/late_truncates.rs`.

## Cost

Such a compaction begins one pass later, about 5 s. It waits for as long as the service is down, the append is held up, or the file keeps being truncated to ever greater lengths near that chunk.
`Heartbeat` and `Orders` each have a new field. No request is new.
