# RE6. With one server down, over 64 writers of one chunk stall for seconds

Status: open

## Who found it

Independent testing of the data path, by a model, at e16078b.

## How it shows

At 8+2 with one server down, 256 ranks keep writing their own 512 bytes of one chunk. They make 1,200 to 1,900 writes a second, and the longest take 4 to 7 s. `status` blames their user for unfinished writes. 3 of 3 runs.
Spread over eight chunks, they make 9,900 a second, and none takes over 0.1 s.

## Cause

With a server down, writes are staged. Beyond 64 intents in a chunk, the last one takes the hull of the others and their highest version (`store/src/intents.rs`). Writers then hear of a rival that does not exist, and stage again.
Each leaves its first fragments behind. Those are freed at 1,024 a second, and count against the user's 16,384.

## Proposed fix

Keep intents in a map by range. Free a writer's staged fragment when its higher version for the same bytes arrives.

It was not reached, so nothing has been tried.

## Test

`known_bug_re6_…` plays [`re6.py`](../../testing/scenes/tests/re6.py). It shows the false rival and the second copy of each fragment. It does not show the stall, which takes more writes a second than a busy test machine makes.
