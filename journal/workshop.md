# From an edit to a verdict

The aim was to halve it. The rebuild has about halved. The full run has not got shorter.

## The dev profile

At `opt-level = 1`, rustc still runs thin LTO across the parts of each crate, so a one-line edit optimises most of the crate again. `lto = "off"` stops that. One run of each, on six cores of a busy machine:

| | before | `lto = "off"` |
|---|--:|--:|
| All test binaries from nothing, CPU-s | 3,441 | 2,739 |
| The same after one line in the client's write path, CPU-s | at least 953 | 464 |
| Elapsed for that, s | at least 166 | 82 |
| The simulator, 18 seeds, CPU-s | 30.3 | 36.9 |

"At least", because that build's directory was deleted before it ended. The simulator pays 21%, and we kept the change, since edits are far more common than long sweeps, and `cargo xtask sim` has a profile of its own.

`client` was also split into `link`, `data` and `client`, so that an edit to the session no longer rebuilds the data path. Its gain was not timed apart. The `circles` test fails on a new import circle.

## A wider pool

[The pool](test-pool.md) ran 16 jobs at a time, and a model of it said that this used 38% of 32 cores. We tried a limit that counts only jobs with real clusters, and raised it to 24.

| | |
|---|--:|
| The whole run before | 25 to 30 min |
| The tests alone with 24 clusters, 2,452 jobs | 1,480 s |
| Elapsed seconds, summed: jobs with clusters; the rest | 19,424; 10,060 |

That run was not a fair one: most jobs had no recorded cost, and other work shared the machine. The load average reached 236, and `following_many_logs`, which takes 9 s alone with either build, ran out of time.
**So the limit is 16 clusters again,** though other jobs no longer count towards it. The costs are now those of that run, so they err on the long side. Try 24 again on an idle machine.

No width gets below the shared cluster's job, about 595 s, or the longest fault test, 572 s. Splitting those two comes next.

## Timing of stages

Each stage of a write, a read and an open has a histogram, which `bench/site` prints. Reading the clock was 0.35% of a mount's CPU in a profile of the main job.

The same profiles showed that each write read `/proc/PID/limits`, for 7 to 8% of the mount's CPU in 8 KiB calls. The mount no longer does so for each call when ranks take turns on a file. Its test has not been seen to fail without the change.

## Not done

- **One plain state for an open file,** in which a write skips the hooks for mappings and appends. Claims changed the same lines, so it waits for them to settle.
- **`./test data` in five minutes.** It took 6 min 2 s for 1,240 tests on 32 idle cores, after the build.
