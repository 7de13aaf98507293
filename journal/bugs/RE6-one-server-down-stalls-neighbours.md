# RE6. With one server down, over 64 writers of one chunk stall for seconds

Status: fixed

## Who found it

Independent testing of the data path, by a model, at e16078b.

## How it shows

At 8+2 with one server down, 256 ranks keep writing their own 512 bytes of one chunk. They make 1,200 to 1,900 writes a second, and the longest take 4 to 7 s. `status` blames their user for unfinished writes. 3 of 3 runs.
Spread over eight chunks, they make 9,900 a second, and none takes over 0.1 s.

## Cause

With a server down, writes are staged. Beyond 64 intents in a chunk, the last one takes the hull of the others and their highest version (`store/src/intents.rs`). Writers then hear of a rival that does not exist, and stage again.
Each leaves its first fragments behind. Those are freed at 1,024 a second, and count against the user's 16,384.

## Fix

Intents are merged only beyond 8,192 in one chunk, so that many writers hear of no false rival. And the worker that frees staged fragments goes straight on after a page of which most could be freed.

## Cost

A staged write looks through as many intents as its chunk has writes under way.

## Test

[`re6.py`](../../testing/scenes/tests/re6.py), and `thousands_of_writers_in_one_chunk_…` in `store/src/intents.rs`.
The scene shows the false rival and the second copy of each fragment. It does not show the stall, which takes more writes a second than a busy test machine makes.
The scene shows the bug at 0a51b52, and the other test fails with the old limit on intents.
