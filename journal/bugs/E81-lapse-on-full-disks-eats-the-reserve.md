# E81. A lapse on full disks can eat the reserve

Status: fixed

## How it showed

`a_client_that_dies_with_very_many_locks_does_not_eat_the_reserve` failed at `127d7a7e`, in two of seven seeds, 0 and 8. About 2 s after the lapse, one disk of seed 0 fell from 416 KiB free to 48. The test demands 128 KiB, a quarter of the reserve.
It was not bisected, so it is not known whether other seeds failed earlier.

## Cause

- After each checkpoint, an engine grew its ballast by up to half of what was free, however little that was. That room is lost to the other engine on the disk.
- The fence waited for room. After 2 s, the lapse took every file for one that could go ahead of the rest, and fenced them all again, in new epochs.

## Fix

A ballast that only grows with its tables now leaves half of the reserve free. One that a write has spent is laid again as before. And a lapse goes ahead in part only if some file is really stuck.

| change | seed 0 | seed 8 |
|---|---|---|
| No second fence | fails | passes |
| The ballast's floor | fails | fails |
| Both | passes | passes |

With both, the least free room in seeds 0 to 11 was 164 to 248 KiB. A voter's ballast still takes back about 200 KiB in those seconds, presumably because it had been spent. That was not traced.

## Test

That test, unchanged.
