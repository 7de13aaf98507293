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

## Tests that failed by chance

The tests of real processes were run again and again on a machine with a load average of 100 to 600. No limit or assertion was changed for what follows.

| Test | What happened | What it does now |
|---|---|---|
| `bad_sectors` | A write returns before its slowest member has the record, and `status` is healthy meanwhile. So a sector was spoiled in a fragment that was only staged, or none was found. The reader and the healers met it in that state, in which damage is not counted, and nobody read it again. With that member's sync held for 2 s and its peers' news for 3 s, 6 runs of 8 failed so. | It waits until every member holds the record and has marked it. With such delays, 48 runs of the four tests pass. The sectors also go bad at one moment, so that the scrubber cannot heal one before the next is spoiled. |
| `doubts`, with an old disk | The scene timed out with no write in doubt. By reading, it raced the service, which replaces a frozen member after 5 s. | The spare server starts after the crash. It passes with a pause of 15 s added. |
| The same | In 6 runs of 20 the old disk was noticed. In the two that were traced, a compaction had laid a floor after the disk was copied. That gave it away, so its member was blank, and a forced removal could not decide the write. | The third server is killed and not frozen, which stops compactions at once. The disk went unnoticed in 30 runs of 30. |
| `a_seek_finds_a_truncated_end_though_the_mount_is_paused_…` | It takes up to 600 pauses to catch the mount at the right step, and the test had time for 480. | It pauses in a tight loop. |
| `a_rebuild_gives_way_to_a_checkpoint_…` | The rebuild ran free between the first count and the first write, and did up to 25 MiB there, where about 17 are allowed in all. On a saturated disk the checkpoint is itself so slow that it is no burst. | A small job covers the gap, and the test runs alone. It still fails on a disk that others have saturated. |
| Any that puts an old disk back | It synced the whole file system, on which all the other tests keep writing. That was seen to last over 9 minutes, and a job is killed after 20. | It syncs the restored files and directories only. |
| `known_bug_k1_…` | It never missed its race, but took up to 33 s to meet it. | It tries for 15 minutes, and not for a number of rounds. |
| `a_short_storm_…`, when it draws a power cut | The disks came back one by one, with three shells for each. A child closes copies of the test's descriptors, and with the service down that takes 2 s for each that holds a lock ([C12](bugs/C12-flock-outlives-close.md)). With three such, the outage lasted 243 s and a call 260 s, where the deadline is 300 s. That run passed, but a fourth would have failed it. | One shell brings all the disks back. With the same seed, the first blow then fell 9 s after the power cut. |

A server that meets a bad block in a staged fragment serves the other blocks, but neither counts nor remembers the damage. The record may then take that fragment, which is as if
the block had rotted a moment later: the next reader or the scrubber finds it.

Two failures were seen once each, at a load average of 500, and their causes are not certain.

- In `as_root_a_stat_sees_another_mounts_write_while_an_unseen_thread_resizes_the_file`, one `stat` beside a `fallocate` missed a write that had returned. By reading, `fuse/src/kernel/size/resizes.rs`
  let a `stat` through if it had failed to refresh the kernel's size within 5 s and no resize was being served. It now waits: see K1 in `bugs/`.
- In `a_short_storm_…`, the author of the stream did not finish a step within 120 s, while `status` was healthy and every other actor went on. A step is a hundred calls in sequence, and the round before it had taken 83 s.
  A call's own deadline is 300 s, and the log does not show which call the author was in. So it cannot tell one stuck call from many slow ones.

That failure did not come back in 20 more storms at a load average of 100 to 1,500. Nor did `a_rebuild_gives_way_…`, the buffered `random_faults_…` or the tests in `outage.rs` fail, in four runs each.
The buffered one had failed at a load average of 700, before any fault had been made: its load did not make 50 calls in 120 s, though no call was more than 15 s old.

The storm's failure came once more, at `97c647c`, in a run of `./test` on a machine that had other work, a load average of 400 and a saturated disk. It was again the stream's author, whose step is the longest.
The whole load made 93 reads a second, the first blow came after 72 s, and other tests took up to four times as long as usual. Replayed at a load average of 120, the same seed had its first blow after 19 s, and its slowest act took 7 s.
That points to many slow calls, but does not rule out one stuck call. The test is unchanged, and can still fail on such a machine.

## Failures that came from the tests' surroundings

| Test | What happened | What changed |
|---|---|---|
| `a_watchdog_outlasts_signals_…` | rustix's `getsid` panics on session 0, which a child has until its `setsid` if the tests' session began outside their pid namespace. | It reads `/proc`. |
| The same, in one run of three | A mount namespace that another process makes has a copy of the test's mount, so the daemon outlives the unmount. An `unshare -m` beside the test reproduces it. | `Cluster::detach` also removes the mount point, which detaches the copies. `as_root_a_detached_mount_…` had the same race. |
| `…take_turns_wait_for_the_servers_together` | By its log and by reading: a write whose caller was still running at the mount's first glance stayed undecided, and such a write was never held. | The mount now holds those too. |
| Two tests of a held write that fails | They had 2 s in which to see the writer held. Neither was seen to fail. | Their deadline is 15 s. |
| `a_tree_moves_to_another_code_…` | It needs `getfattr`, which `./test` did not install. | It does now. |

`…disjoint_buffer_that_has_lost_its_connection_…` had failed once, and no log of that was found. It passed 33 times at a load average of 100 to 260, and `a_short_storm_…` four times, so both are still untraced.

## Two more failures by chance

- `as_root_an_unseen_callers_append_is_cut_short_by_a_truncate_and_a_page_fault` failed 3 times in 10. It saw the whole append ordered before the truncate, which is a right answer too. `append_around` takes two equal sizes to mean that the append is held up, so the test could act while an earlier piece was under way.
  It now waits until the appender's kernel stack shows the page fault, and passed 18 times in 18. The thread's `wchan` does not tell: it is `request_wait_answer` for the page as for a write.
- `sendfile_to_a_mount_goes_around_the_kernel_with_the_same_results` once, on an overloaded machine, counted 1.5 MB through the mounts, where 0.11 is usual and 1 is allowed. Probably one call fell back on the kernel. Not traced.

## Failures while quotas and the trash were added

- `one_surviving_voter_…` failed twice, both times on a right answer. Once `recover` met an election, and was refused in other words. Once a server's backup had caught up with the best voter, and was used. The test now waits for a leader, and names an older copy. It passed 8 times in 8.
- `open_files_need_no_metadata_service_…` counted the lock file's delayed close. It now waits for that.
- Three tests failed once each at a load average over 300, passed on an idle machine, and were not changed. The causes are guesses.
  - `synced_writes_survive_their_deferred_fragments_…_when_buffered_…` had no fragment to lose. The throttled servers may have kept up.
  - `each_server_gets_within_a_tenth_…` saw one server at 0.86. It may have been passed over as slow.
  - `a_dead_cluster_gives_an_error_…` got an `EIO` that it did not expect. Its deadline is 3 s.
- Two of ten upgrades by `local up` did not start, at a load average over 400, a second after the old cluster had been killed. The server's log had no line from the new build, so the old process probably still counted as running.

## A rebuild beside a trickle

`a_trickle_of_reads_does_not_hold_back_a_rebuild` read 8.2 times what was rebuilt, where 8 is allowed. That was a fault of the product: see [healing](healing.md).
We had guessed at a starved CPU, but five runs that shared two cores gave ratios under 1, because the reader starves too.

The ratio also measures time, since the trickle reads at a fixed rate. So it is now judged on the simulated clock, with the same sizes and limit, and there it failed before the fix.
The real processes still run the scene, as `a_rebuild_finishes_beside_a_trickle_of_reads`, for right answers only.

## Margins

We ran 512 cluster tests and 98 fault and audit tests once, each in its own process, and the suspects repeatedly with their figures printed. The load average was 100 to 650 on 32 cores.
Apart from the rows below, two long fault tests were cut off at 600 s, where the pool allows 1,200, and the test of `tar` failed because its source tree was being edited.

| Test | Measured | Cause | Now |
|---|---|---|---|
| `sendfile_to_a_mount_…` | 265 to 655 kB in 4 runs, of 1,049 allowed | Our guess of a call through the kernel was wrong. A mount with an open directory reads `/proc/locks` five times a second, which was 26 kB, and the test counted that. | It counts only the reads of the threads that take requests: 60 to 62 kB in 8 runs. |
| `a_user_with_many_connections_…` | 2 of 52 counts were beyond three to one | A count takes about 0.25 s, and the lone connection went without an answer for up to 0.57 s. That fits the rest that one stalled step earns, which we did not show. | The median of five: 15 runs of 15 pass. It fails, at 64 to one or worse, if both sides are one user. |
| `each_server_gets_within_a_tenth_…` | 0.96 to 1.04 in 4 runs | By reading, an outlier's fragments are left to healing, so a stall lowers its share. | The lower bound counts healed bytes. A simulated twin has the old bounds. All fail if layouts leave four groups out. |
| `synced_writes_survive_…_when_buffered_…` | 1.3 to 4.5 MB lost in 4 runs, and one of the two slow servers lost nothing in 3 | Both can catch up just before the kill. | Such a scene is judged, and another is played, up to three. |
| Ten tests with a deadline of 2 to 5 s | With their disk frozen for 2.5 s in about every 5, 1 run of 33 failed | Healthy calls must beat the deadline too. | Their data is in `/dev/shm`. |
| `a_short_storm_…` | It failed 5 times of 5 at a load average over 500, twice with no message, and passed 6 of 6 below 430 | Many slow calls, and no stuck one. Each of the stream's hundred reads took 0.2 to 0.7 s, and two steps must fit in 120 s. A server answers only after its sync, which on a loop device is several of the shared disk. | The pool keeps its images, and those of `random_faults_…`, in `/dev/shm`. 6 of 6 passed, two of them through a load of 600, where a step still took 60 s for want of CPU. |
| `a_rebuild_gives_way_…` | Under 1 MiB in 8 runs, of 23 allowed | | Unchanged |
| `local up` | | It skipped a killed process whose last thread had not yet gone. | It waits for that, and starts the node. The test holds a thread back by tracing it. |

We chose not to count each of the stream's reads as progress. That would have passed a fault which makes every read wait for a timeout.

Neither form of `a_user_with_many_connections_…` notices if the turns in `qos/shares.rs` are switched off: the old one counted about one to one in six runs. Probably the port's budget for each user is enough there.

`…disjoint_buffer_that_has_lost_its_connection_…` passed 140 times of 140 in a process of its own, as the pool runs it. With its module on eight threads of one process, all eight tests hung together in one run of five.
By reading, a child that one test starts closes the other tests' descriptors at its `exec`, and so waits for their frozen clusters. Its last failure was in such a process.

## A load that could not start

`a_full_cluster_gives_enospc_…` failed once at `2bbb6baa`, beside the promise check and a soak, at a load average of 900. It gave up in `Trial::start`, before any disk was full.
No call in flight was 2 s older than the newest, so that was many slow calls. The test is unchanged.
