# One pool for all tests

## The problem

`./test` took 21 minutes on 32 cores. Cargo runs one test binary at a time, so the machine was nearly idle during each binary's last
long test. The fault tests took about 590 s and the cluster tests 210 s, eight at a time. The lints, the model and the simulator added their own time.

We ran each of the 870 or so tests in a process of its own, 20 at a time on 12 cores of a busy machine. That took 536 s:

| | elapsed seconds, summed | seconds of CPU |
|---|--:|--:|
| Fault tests | 5,690 | 2,660 |
| Cluster tests | 2,120 | 700 |
| Audit | 650 | 840 |
| All tests | 10,160 | 5,700 |

We had guessed that fault tests only wait. They do wait, but under a load: each used about half a core, and the audit's more than one.
The figures are rough, because those 12 cores were saturated, and the daemons of a cluster in a static are not counted.

## Options

- **cargo-nextest** has priorities and weights. But it is not in Debian 12, so `./test` would have to compile it or download a binary. Its weights are
  whole threads, and it cannot keep the 73 tests of a shared cluster in one process, where they meet each other's load. Not tried.
- **`xargs -P`** over `--list` has no weights, so one number would have to suit both the audit and the tests that wait. The run above was of that kind,
  and one test failed in it: `a_user_with_many_connections_gets_no_more_of_a_server_than_a_user_with_one` counted 3,491 calls against 1,052, and
  allows three to one. We think that its client was starved, so that the server was no longer the bottleneck, but have not shown it. It is unchanged, and now runs alone.
- **A small pool in `xtask`**, with measured weights. Kept.
- **Fewer test binaries** would gain little: of 760 s in the compiler, most went to our libraries and to the few large binaries.

## Results

The whole of `./test` has **not yet been timed** with the pool. Replaying its rule over `costs.txt` predicts 9 minutes for the tests on 32 cores,
and 65 on two, in both cases after the build (104 s on 12 cores, with most dependencies already built). No order can reach 40 minutes on two cores
while the tests use 95 minutes of CPU and the build 19. Without the reserved quarter the prediction is 50, but with less room for bursts.

One run was stopped after eight minutes. It had 16 tests at a time on 12 cores that other work also used, at a load average of 250 to 325. By then
the 74 jobs that had ended, which were among the longest, had all passed, and the model and 300 seeds had passed beside them.
The longest test took 481 s there, and 387 s in the first run: `files_held_through_a_lapsed_lease_outlive_a_mass_delete_and_then_give_their_space_back`.
It sets the least time that any number of cores can reach.
