# Ranks on one node share records

## The problem

A record costs a message to each member of its group, however short it is. 16 ranks that interleave records of 47,008 bytes sent 16 records for 750 KB of adjacent bytes. Each call must still return only when its bytes are on disk.

## Who waits for whom

| Option | Outcome |
|---|---|
| While a record of the file is under way, later writes gather | Not built. The ranks split into two alternating sets, and ranks that have drifted a step apart are never adjacent. Ranks with a slab each would wait for nothing. |
| Predict a neighbour's next write from its stride | Not built. Variables of different sizes have no one stride. |
| **Remember who has written next to whom** | Kept (`client/src/session/gather/neighbours.rs`). A write waits only for a known neighbour that is behind it, which also brings the ranks back into step. |

## Failures

The shared record is an ordinary write, so the protocol is unchanged. It checks that all of its callers live wherever a single write checks its own. If one has died, the others write their bytes again singly.
A record that reaches its deadline fails all of its calls, or each would wait for a second deadline. `node/tests/service/gathering.rs` has these cases.

## Measurements

The set-up is that of [mount-threads.md](mount-threads.md), with 4 mounts of 16 ranks. Three runs in turn:

| | all CPU-s/GiB: before | after | MiB/s: before | after |
|---|---|---|---|---|
| interleaved records of 47,008 bytes | 50.7; 48.2; 54.7 | 21.7; 22.2; 20.9 | 129; 158; 83 | 287; 318; 224 |
| the same calls, a slab for each rank | 64.1; 57.3; 64.7 | 59.4; 60.7; 56.9 | 95; 128; 66 | 109; 104; 99 |

That is 0.33 to 0.42 of the rate of 1 MiB calls, and the aim was 0.5. Each rank makes only 56 calls here, of which the first two or three go singly. With 32 ranks a mount and records of 5,000 bytes, CPU fell from 418 to 133 (one run).

On 64 servers, one run of 10 s later gave 0.46 ([narrow-records.md](narrow-records.md#what-was-measured)).

Under `stripeline run` the same job went around the mount, and cost the daemons 160 CPU-s/GiB against 29. A lone writer of such records gained nothing from that path. So writes under 64 KiB now stay with the mount.

## Not done

Threads that share one descriptor count as one writer, and do not gather. Nor do writes under a lock, or ranges with gaps between them.
