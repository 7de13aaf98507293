# CK3. Truncates starved on a slow network

Status: fixed

Found by the simulator's lasting faults (`--lasting`), on top of 0a51b52b.

## How it showed

Every message took 650 ms, or a random time of up to a second. In 10 seeds of 48, all of them with such a delay, a truncate had not returned after 60 s. Its bars became complete and were lifted unused, one after another.

## Cause

The service holds a request for a bar for 2 s, and a complete bar stands for 2 s. On that network no bar is complete within one request, and the caller needs over 2 s to ask again.
So it often never saw its bar. Only a caller that has seen a bar and missed it gets a longer one.

A caller that came back in time could still miss it, because it queued behind callers for other lengths, who were waiting for that very bar to end.

## Fix

A bar stands for four round trips more, as measured by the confirmation of the request that raised it. A caller joins a standing bar for its length without queueing.

Counting each empty answer as a miss would also have worked. But those are common on a quick network, so a truncater's death would often have held writes up for 16 s.

## Test

`truncates_to_several_lengths_all_succeed_on_a_slow_network`, in `node/tests/service/late_truncates.rs`, and `every_call_succeeds_while_messages_are_late`.

## Cost

A truncater's death holds its file's writes up for four confirmations longer. Truncates of one file still take turns, at about 15 s each on that network.
