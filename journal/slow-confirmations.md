# Confirming the lead on a slow network or a busy leader

## The problem

With untrusted clocks, the leader proves for each request that it still leads (a *muster* of the voters), and that no restored service has replaced it (a *poll* of storage servers). Two measurements showed that this broke down whenever a round trip took over 20 ms.

- The scene of [EX12](bugs/EX12-slow-network-stops-names.md) delays every message by 0.8 s, and allows three calls of `mkdir` 60 s. It failed once in CI. Timed, it took 52 to 57 s: 11 or 12 round trips for each call.
- With [16,384 ranks](where-the-time-goes-8aa250e0.md) the mean confirmation took 115 to 390 ms, on a network whose round trip is 3.

## Causes

| Cause | Now |
|---|---|
| A muster failed after 20 ms. For a second, every request then ran Raft's read-index by itself, to all voters. So a busy leader got more work. | It asks the other voters too, and waits for up to 3 s. Raft's read-index remains for joint configurations and refusals. |
| Rounds ran one at a time. A request waited for the round that it had missed, and then for its own. | A round that is 20 ms old no longer holds up the next (`consensus/shared_rounds.rs`). Musters and polls had a copy each of the sharing, and now have one. |
| A poll asked twice as many servers after 20 ms, even if the delay was the leader's own. | It waits three times as long as the last poll's quickest answer took. |
| A request that took over a second was polled for again, because a lock may be granted late. | Not a cache's confirmation, which speaks only of the time when it was sent. |

| One `mkdir` in that scene, s | runs | |
|---|--:|--:|
| Before | 4 | 17.2 to 20.4 |
| The first three changes | 9 | 14.5 |
| All four | 4 | 11.3 |

The scene's limit, delay and workload are unchanged.

## Wrong guesses

At first every kind of poll overlapped. But the one that reveals an open has servers store a stamp, and a full server takes one stamp a second. Fifty polls a second then queued until all timed out, and three tests of full disks failed. Those polls run one at a time again.

The first version waited for twice the round trip that Raft had measured. Its test failed at 200 ms, and one of two scenes still took 19.2 s for each call. Raft gives up on a late heartbeat, so an idle leader probably measures only the quick ones.

## What is left

A `mkdir` still makes two confirmations before its own request, one for each step of the kernel's walk.

Simulator seed 701601 at `74c10026` belongs here. A writer dies, and five seconds later the leader's link becomes slow. The next open of its file took 29 s, where the simulator allows 20 for one fault.
The lease lapsed after 24 s and not 15, and fencing took five more. No byte was wrong. Why the lease ran long was not traced, and later builds draw other faults from that seed.
