# RE5. With one server down, a writer gets `EDQUOT` with no quota

Status: partly fixed

## Who found it

Independent testing of the data path, by a model, at e16078b.

## How it shows

A server is down and not replaced, as in a planned stop. A program adds 100 bytes to a file and rewrites a footer of 4 KiB in the same write. At about 1.6 MB, write 16,400 waits for the deadline and gives `EDQUOT`. 4 of 4 runs, at 2+2 and 8+2.

## Cause

A chunk with that many overlapping records refuses writes until it is compacted (`store/src/shard/records.rs`), and a compaction needs every member.

## Fix

The limit exists because a lookup's answer must hold all the records that share a byte. It was judged by the records' total length, which only bounds that number. Beyond that bound they are now counted, so the program above meets no limit.
A write that does meet one gives `ENOSPC`, since no quota is involved.

## What is left

With a server down, a chunk still refuses writes at a million live records, or at 16,384 that share a byte. Lifting those would leave its lookups and its reclaiming without a bound on memory.
A compaction without every member is not safe: each member takes either the compaction or a failed write beneath it, and only a quorum of all keeps both from becoming complete ([compaction.md](../compaction.md)).

## Cost

In a chunk with over 16,384 records that add up to 64 MiB, each write reads the rows of those that share its first or last byte.

## Test

[`re5.py`](../../testing/scenes/tests/re5.py), and `a_log_with_a_footer_meets_no_limit_…` in `node/tests/service/busy_writers.rs`. `known_bug_re5_…` there shows what is left.
