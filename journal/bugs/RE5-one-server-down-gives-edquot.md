# RE5. With one server down, a writer gets `EDQUOT` with no quota

Status: open

## Who found it

Independent testing of the data path, by a model, at e16078b.

## How it shows

A server is down and not replaced, as in a planned stop. A program adds 100 bytes to a file and rewrites a footer of 4 KiB in the same write. At about 1.6 MB, write 16,400 waits for the deadline and gives `EDQUOT`. 4 of 4 runs, at 2+2 and 8+2.

## Cause

A chunk with that many overlapping records refuses writes until it is compacted (`store/src/shard/records.rs`), and a compaction needs every member.

## Proposed fix

Let a chunk at its limit be compacted without a silent member, or do not apply the limit while it cannot be compacted.

It was not reached, so nothing has been tried.

## Test

`known_bug_re5_…` plays [`re5.py`](../../testing/scenes/tests/re5.py).
