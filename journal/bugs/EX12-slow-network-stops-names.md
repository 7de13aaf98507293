# EX12. A slow network stops all changes to names

Status: open

## Who found it

Independent testing of the documented limits, by a model, at e16078b.

## How it shows

No message is lost, and no node fails. With random delays of up to 1 s, or a steady 650 ms each way, no `mkdir` ends in 100 s. At 400 ms, ten do. 6 of 6 runs.

## Cause

openraft uses the longest election time-out, 1.2 s, as its leader's lease (`consensus/src/instance.rs`). It refuses every write unless a majority has answered something that was sent within that time.
`consensus/src/leadership.rs` then ends the tenure after two round trips.

## Proposed fix

Raise the election time-outs to between 3 and 5 s, and the limit on a tenure to 8 s.

That was tried in a patched build: both cases passed, and no tenure ended. It was not adopted, because a failover should then take about 9 s instead of 2, and the clients' leases would have to grow with it.

## Test

`known_bug_ex12_…` plays [`ex12.py`](../../testing/scenes/tests/ex12.py).
