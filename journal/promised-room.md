# A full disk fails the write, and not only the close

## The problem

A member of the core granted a claim only while it had four times the room that its open claims could take. That left two holes, and a test on simulated machines showed each.

- The seats outside the core never hear of a claim. With two small disks there at 8+2, claims went on, and the sync failed.
- Nothing kept the room once a claim was granted. Near the end, fast writers get no claims and write through, and so take the room of a slow stream that still has one. This needs no uneven disks.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| Holders heed the percentage in each acknowledgement | A new holder has heard only from the core. The figure is a heartbeat old, and stops no other writer. |
| Every claim is a wide record | 28 watches and rows for 9 at 16+4+8, on every cluster, for the sake of nearly full ones. It stops no other writer either. |
| Flushes may use part of the engine's reserve | The reserve is 256 MiB, and only an eighth of it is not spoken for. A server of the reference job can have more than that in open claims. |
| A refused flush falls back to a narrow record | It takes more room, and on fewer disks. |
| **Every seat promises room, unless it has ample** | Chosen. The rules are in `protocol/src/room.rs`, and the model is `claims/room.cc`. |

The question goes out beside the claim's first round, so it adds no round trip. A server with 8 GiB and a 32nd of its disk free answers "ample", and a mount then asks it nothing for 3 s.
So a roomy cluster pays about one small message for each mount and server in that time, and the core no longer measures its disk for each claim. The effect on speed was not measured.

The first draft let unused promises lapse. Each small file claims a whole chunk, so on paper a few hundred of them would have held half of a small disk for 10 s. Holders now give the rest back.

## Result

Ten servers at 8+2, four of them with 80 MiB and the others with 400. Two mounts write four files until each gets `ENOSPC`: three at full speed, and one in calls of 8 KiB every 20 ms. Three runs each, on a busy machine.

| | Before | After |
|---|---|---|
| Runs in which a `close` failed | 3, always the slow file's | 0 |
| MiB accepted | 495, 498, 498 | 509, 501, 502 |
| Seconds until all had failed | 8, 7, 7 (release build) | 12, 5, 8 (debug build) |

[RM1](bugs/RM1-promised-room-is-taken.md) lists what is left.

## `EIO` for `ENOSPC`

On disks with nothing left, a stream's releases are refused too. The next write waits for those, and gave `EIO` at its deadline. It now hears of each refusal, as `fsync` does.
The first test left a little room, so the releases landed, and it passed without the fix.
