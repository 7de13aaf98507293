# Changed fault tests

A second reading of the existing tests that were changed or deleted after `1ce8a0a3`, by a reader who changed none of them.

## Old jobs and lost buffers

The verdicts are those of a model that wrote none of these.

| change | why, and the verdict |
|---|---|
| RQ5's test hands the first client's gaps to the second, on the same machine | A mount now does that. The second client used to be on another machine, which no process can move to. `rq5.py` restarts a real mount. Sound. |
| `a_log_may_abandon_…` demands that `fsync` fails before a failure is abandoned | The old expectation was the bug US2. It still demands that the log can go on, and `known_bug_ct12_…` keeps the old expectation. Stricter about lost bytes. Weaker by one failed commit, which is listed as open. |
| HI5's test also tries a rename and a listing | Stricter. |

## The cluster's tests

These are in `testing/sim`, `testing/simhost`, `crates/node/tests` and `meta/src/cluster/tests`. The checker did not change, no seed count fell, and no wrong answer gained an excuse.

| change | verdict |
|---|---|
| Old disks in storms are now recognised by their floors, and three in ten keep their anchors | Weaker, and **mended**. Staged scenes are run again with one old disk unnoticed, but storms were not, so they had stopped testing the quorum rules for it. `storms_pass_though_no_old_disk_is_noticed` runs 12 such seeds, and 150 passed once. |
| `a_leader_that_is_cut_off_with_two_members_…` was deleted | Weaker, and **undone**: the promise stands under the serving lease. It now waits for the lease's 8 s, where the old bound was 5 s. |
| `a_keeper_is_not_sure_…` and the keepers' unit test were deleted | Sound: there are no keepers. The first was run once more. It read no old bytes, and ended in a wait for `server accept`, because both of its old disks are now recognised. |
| Three tests of a loss beside restarts went from 1+2 to 2+2, and a copy beside a running original must now refuse a write | Weaker for 1+2, on purpose: that code now waits for an operator there, which A12 lists and a new test demands. No old bytes are allowed in either. |
| The scenes of A30, F1, K3, M2, M6 and O21 became passing tests | Sound. K3's has 16 runs for one. M2's and M6's now demand a refusal or a wait. O21's moved to `serving.rs`, with the case of 1+2 from `fewer_than_k_servers_…`, and they add suspends and freezes. |
| Force in `removals.rs`, and the storms' operator, trust clocks and then accept the losses | Sound: no machine that they remove is frozen, and the checker still demands every acknowledged write. `serving.rs` tests plain force, and the `EIO` before the acceptance. |
| `Suspect` is excused in a staged scene, and in a storm once its operator has tried force | Wide, since it then holds for every file and for the rest of the run. So no storm shows a suspicion that is needless. `a_dead_server_is_forced_out_at_no_cost_…` does. |
| `Fenced` is excused if the client may have lapsed | Wide, since it does not ask whether another node took the file over. So no storm shows a paused rank that is fenced in error. `requeues.rs` does, and catches `FenceBesideLiveWriter`. |
| A pause in a storm is now a pause, a suspend or a freeze | Stricter, with a third as many plain pauses. The timers of a client that a scene calls itself still run in a freeze, as all did before. |
| A voter's damaged files are no leak after an old copy was noticed | Sound, and the same check fails if a sound directory is accused. |
| Four scenes in `doubts.rs` run with their old disk unnoticed | Sound: their demands are the same, and a new test has the other case. So is the scene for two sabotages that keeps its old disk from the service. |
| With three servers, `a_server_that_is_lost_amid_writes_is_rebuilt_unaided_…` gained a forced removal | Weaker for three servers, which is the cost of M2's fix. The other sizes still have no operator. |
| After a restore, seven servers of fourteen and five of twelve can no longer force others out | Stricter: each demands the refusal, and then goes on by starting a server or by a salvage. |
| `full_disks.rs`: a job's disks grew by 1 KiB for each of its files, which is from 8 to 10.4 MiB for 2,500 | Sound, though it changes the load. The disks are still filled, and the reserve and its bound are the same. At the old size seeds 0 and 6 failed and seed 5 passed. Both failed only in the last write of 1 MiB, after the reserve, the truncate and the delete had passed. Nothing bounds the room that an open file takes on a voter, which has grown by a tenth. |
| A node that was suspended refuses its lost bytes though another has overwritten them (`lapses.rs`, `losses.rs`) | It follows F1's new rule. It is weaker in what must succeed, which A11 lists, and `losses.rs` demands that a later overwrite can be read. |
| A lost lock stops every user of its mount (`lapses.rs`) | Stricter against late writes. The demand that other users go on became one that they do once the holder is killed. |
| A lapsed opener's write fails after another node's open (`permits.rs`) | Sound: it follows the fence, and the test now demands directly that nobody buffers. |
| `a_new_leader_holds_up_no_open_…` deletes its two files | Sound: it is for the check that nothing is left, and comes after the opens. |
| Unit tests name the code that four or six servers used to get, and `watches.rs` moved into a module | No change. |

## With one-round writes and the caches

| change | verdict |
|---|---|
| `same_size.rs` and `dead_writers.rs` stage the write that they hold between its rounds | As strict for the two rounds. For an offer there is one new test, so most of those scenes have no twin for it. |
| `doubts.rs` waits for firm holders | Sound: it stages the same doubt, by way of a confirmation. |
| `requeues.rs` pauses two members of the file's first group | Sound: a fence now goes only there. |
| `outage.rs` keeps a writer on the file whose `stat` must wait | Sound. Without one the call no longer waits. |
| `voters.rs` sleeps out a cache's term after a restore | Sound for the election that it tests. That wait is a new cost of a restore. |
| `stragglers.rs` counts chunks by the layout, and waits until the leader has every server's count | Sound: the numbers of records and the limits are the same. |
| `permissions.rs` and the old kernel's `modes_hold` set a set-id bit from the writer's mount, or after its close | They follow the new refusal, and demand it. |
| Three tests of the far size open a second writer first | Sound: a lone writer's size is no longer far. |
| The promise check's `lapses` trusts its clocks, and `lapses-virtual` excuses overwrites made while the mount was away | The first is as strict. The second is weaker, by the case that F1 proves undecidable, and 5 s more. |
| The node's tests and the simulator's staged scenarios run with relays off, since they stage faults by cutting single paths | Their cuts hold as before, but that is not the shipped setting. `scenarios/routes.rs`, half of the drawn seeds and all tests of real processes have relays on. [Read again later](#with-quotas-the-trash-and-holes). |
| The test of `status` during a migration lets one job of the disk pass at a time | The migration had lasted 64 ms by chance. What it demands is unchanged. No second reading. |
| E4's expected failure shortens files in place of emptying them | The old scene now passes, with four times the room. The new one is harsher. |

The changes to the engine's tests of damage, tears and space, which follow the new index and the one sync, have had no second reading. Their author calls one weaker: a last batch whose second copy and parity have both rotted now leaves its server blank.

The harsher scene of E4 did not fail either, and was deleted. So no test now shows full servers refusing a truncate to a user. That is weaker, and [E4](bugs/E4-full-cluster-wedges.md#test) says why the refusal has gone.

## With quotas, the trash and holes

The reader wrote none of these changes.

| change | verdict |
|---|---|
| The node's tests run with relays off | Sound, but wider than it need be. With relays on, 290 of the 294 in `service` passed. Three cut a client from the leader alone so that its lease lapses, which a relay prevents: one each in `locks.rs`, `permits.rs` and `requeues.rs`. The fourth, `fallocate_takes_from_the_trash_…`, cuts nothing, and lost one more entry than it allows. |
| Two tests of held writers in `writers.rs` have a deadline of 15 s, in place of 3 | Sound. The deadline is the fault that they stage, and no limit that they check. They must see the writer held before it fails, and demand the same error and position. They no longer show by the way that a writer is held within 3 s. |
| `coherence.rs` allows two `NoteReads` among the requests to the service | Sound: the bound is one for each open, in all, so a request for each read or write still fails it. |
| `open_files_need_no_metadata_service_…` begins to count once the mounts have closed the lock file | As strict: it waits before any read or write, and exempts no new request. |
| `one_surviving_voter_…` repeats `recover` until its refusal names the leader | Sound: every try must be refused for the quorum, and the old words must come. |
| `fallocate_takes_from_the_trash_…` has four servers, in place of five | Sound: with five, the oldest file may free nothing on the fullest server, so a second must go. Nothing now bounds how much is taken when there are more servers than the code is wide. |
| `name_caches.rs` leaves `allocated` out, unless the file has been closed for 2 s | As strict for the old fields. The new one is a bound that falls by itself. |
| Four new events are listed as out of the drawn seeds' reach | No old event is excused. No test reaches `decode timed out`. |
| The test that seeks find a dense file moved to `holes.rs` | It follows the new rule, demands exact holes, and keeps the checks of `ENXIO` and the position. |
| `closed_files.rs` leaves `allocated` out of its comparison | As strict: that field is new, and all the old ones are compared. |
| The fuzzer's client stops once a lying server has evicted it | Sound: an eviction is final. |
| `name_caches.rs` draws among ten changes, in place of nine | Stricter, since it also compares ACLs. Its seeds now make other runs. |
| Each simulation checks the usage counters before its last losses | Stricter. The cluster gets that much longer after health. |
| `requeues.rs`, `restores.rs`, `migration.rs`, `disk_format.rs` and `old_clusters.rs` | Stricter: each gained a case or a demand. |
| A test in `pace.rs` feeds the same client rate in pieces a tenth as large, as requests | Sound: the meter now looks at single requests. The bounds are the same. |

## With paced sources and suspect sizes

The reader wrote neither change.

| change | verdict |
|---|---|
| `78d34408`: the ratio of `a_trickle_of_reads_…` moved to the simulated clock | As strict: the sizes, the grace and the limit of 8 are the same, the trickle is a little faster, and there are three seeds. They give 2.8, 3.8 and 4.1. With the old `pace.rs` they give 4.6, 6.8 and 8.4, so it fails without the fix, but on one seed and narrowly. The unit tests in `pace.rs` are the firmer guard. Real processes now only have to finish the rebuild in two minutes. |
| `d7263193`: the promise check accepts a size that is one byte too large | Sound, and the runbook said so before. It holds only after too many old disks, for an older file, one byte past a length that the file has had, and only if that byte gives `EIO`. It is slightly wider than the manual: a write or truncate that overlaps the probe excuses any answer to it. |
| The same: `sync_file_range` is no sync without `stripeline run` | Sound: SEMANTICS said so before, and under `stripeline run` it is judged as it was. |

## Tests that rested on real time

The reader wrote none of these changes.

| change | verdict |
|---|---|
| `through_mounts` counts reads only on the threads that take the kernel's requests | As strict: data reaches a mount only there, and all that it writes still counts. |
| `a_user_with_many_connections_…` judges the median of five counts | The limit is the same. A server that is unfair only now and then would be caught less often. |
| The loss of deferred fragments is staged up to three times | As strict: each scene is judged in full, and one must lose a fragment. |
| `each_server_gets_within_a_tenth_…` counts healed bytes towards the lower bound | Sound, because a simulated test now has the old bounds. |
| Tests with a deadline of 2 to 5 s keep their data in memory | Sound: they kill or freeze processes, and cut no power. |
| W2's scene raises the floor itself, and two tests of its old advice are gone | Sound: those demanded the stuck state. |
| The pool keeps two storms' disk images in memory | Sound: a power cut drops what the file system on the image had not synced, wherever the image lies. Syncs are faster, so the storms see less queueing. |
| A member's test of a staged compaction follows [L55](bugs/L55-former-keeps-a-staged-compaction.md) | Sound: it demands the floor that replaced the two deleted rules. |
| Q3's expected failure cuts the writer off both ways | Sound: that is the case which is left, and a new test demands the rest. |

## With the roll call

| change | verdict |
|---|---|
| Two scenes in `read_leases.rs` opened their later readers only to read | Weaker, and undone. They open for writing again, as ranks of the writer's job step, so that they do not wait for a paused reader. |
| Q3's test in `requeues.rs` mends the cut after 3 s, and cuts again before the write | Weaker, and it cannot be as it was. A truncate now waits until each writer has answered or lapsed. One that stays cut off therefore lapses and is fenced, as EX1 demands. The write still has 1 s, with no service. |

## The fixes after `e16078b`

Each verdict is that of a model which tested the fix and did not write it.

| change | verdict |
|---|---|
| `writers_that_keep_being_killed_under_locks_…` watches the group of chunk 0; the simulated disk's tests open without a sync | As strict |
| Two tests `an_old_disk_of_the_recovered_voter_…` delete the old copy's `recovery.unused`. That note now keeps it from leading alone (RS1), which is the fault that they stage. | As strict for a copy that leads alone. The copy as it was, with its note, had lost its test. **Mended**: `…_from_before_its_first_start_…` plays that. |
| Two tests of warnings read the mount's log; `stdio_writes_a_mib_…` passes `--large-buffers`; `sendfile_to_a_mount_…` lets its source use the kernel | As strict |
| `…raced_with_a_truncate` sweeps twice as far; `killed_writer` | Stricter |
| `a_user_who_has_lost_a_lock_file_…` expects a fence; `a_write_in_doubt_holds_up_no_other_file_…` holds its server down earlier; the trash scenes clean up another way | As strict |
| `threads_and_forked_children_…` no longer demands the direct path | Weaker. A contended position now uses the kernel, and CN5's test demands the direct path before that. **Mended** for threads that take turns. Forked children that take turns at an inherited position were seen to use the kernel, which costs only speed, and was not traced. |
| `Stalled::start` accepts any thread of the library; the killed demo's test lists its children once | Slightly weaker |
| `…stall_at_the_mounts_own_stat` stalls a shrink | Growth no longer takes a `stat`. |
| `fallocate_counts_the_trash_as_room_…` | Slightly weaker, and **mended**: the newest entry must survive the write. |
| `a_backup_has_the_trash_…` discards its hidden entry | Weaker. That entry's expiry is no longer tested, because a shorter time spares existing entries. |
| The scenes in `scenarios/offers.rs` offer into a hole, since no overwrite is offered (EX14). A late cursor is shown by a frontier, and a low version by a truncate. Two sabotages went with the table of arrivals. | As strict for the design that is left. The checker judges every read as before, and each offer's rule keeps a sabotage. Saved bytes under a dead overwrite have a test of their own. |
| `staged_fragments_are_kept_while_a_silent_member_…` demanded that none be freed. They are now freed once their file is settled, so it demands that the bytes can be read after a power cut and a loss. | As strict: it now demands the outcome that the old count stood for, under a harsher fault. It also fixes the count at three. |
| L4's expected failure played a step that a fence no longer takes. It now interrupts a fence at three steps. The model's `passed=2` begins with m + 1 marks, as a fence now leaves. | Stricter: three interruptions and two seeds, with no operator. For `passed=2`, see `without-vouching-as-holder` below. |
| Three tests that count the service's requests (`coherence`, `stragglers`, `failover`) accept one `RaiseFloors` for each `fsync` while a server is down (EX3). | Weaker than need be: each write had its `fsync`, so a note for each write passed too. **Mended** in `coherence` and `failover`, where reads and writes beside the dead server must send nothing. `failover` demands the exact count. |
| `a_dead_write_that_only_an_unheard_member_knows_…` has the members free their fragments, since no pile is freed unsettled. | As strict: only the staging changed, and the same two fragments must be freed before the call. |
| The model's `without-vouching-as-holder` and `without-copied-mark` now pass, because there is a third mark. Their rules stay as margin. | Weaker, since nothing showed that the third mark was the reason. **Mended**: with two marks both fail as before, and the rules together pass (`two-marks-*`). |
| Drawn seeds need not reach `offer outvoted` or `staged for a fill`. Few of their writes are offers now, and 600 reached those once and never. Two sabotages' scenes demand them. | Weaker for storms, and accepted: each path's scene must catch a sabotage in every `./test`, which it cannot do without reaching the path. |
| Three tests of untraced callers demanded `EBUSY` for an append, `ENOLCK` for a lock and a wrong position. They now demand success and the right position. `mounted/blind.rs` demands the two refusals after a pause. | Stricter: each demands the right outcome where it took a refusal or a wrong one. |
| EX6's scene raced for 120 s when it passed. A test of 12 fresh files replaces it, and also demands every byte. | Stricter about the bytes, but it makes 96 appends, where the scene made 100 for each file for 120 s. The bug showed at the first call in five runs of six, so it would be seen. A rarer one is left to the promise check's run `blind`. |
| KE7's test let the successor store beside the fenced job and ignored the result. Since PG1, two tests demand `SIGBUS` for a mapper that was there first, and `EIO` for a later open. Both still demand that only the successor's stores land. | As strict about the bytes. Weaker about the successor, whose mapping had to work again once the old job closed. That is by design: the two share one page, so the only other outcomes are to land the old stores or to drop the new ones in silence. |
| `as_root_a_held_write_does_not_return_if_its_mount_is_killed` demanded the writer's death, which was EX9. It now demands `ECONNABORTED`, of a long call too. | Stricter: a success fails both, and the new one names the error. |
| Two tests demanded that a truncate outwait its deadline, which was EX11. They now demand an error by then, success if the servers return in time, and that a committed truncate which failed takes effect before a later write. | Sound: the old demand was the bug. The simulated tests bound both sides of the deadline by 10 s, and the order of a later write is new. |
| `a_reader_need_not_ask_again_…` gets no extra seed with relays, which get around its cut. Its four seeds are as before. | As strict as at `e16078b`. |
| The simulator lets a store set a segment aside if a write to it had failed, none had succeeded since, and a sector of it was then spoilt. In seed 190 those two faults took both copies of a batch that was never acknowledged. | Sound: it excuses one named file on one server, and only from the check for leaks. It is slightly wide, since it does not ask whether the two faults met in one batch. Every acknowledged byte is still demanded. |
| `the_ocean_fails_if_…` writes 4.5 MB, as in US3, instead of 72 MB, at which Open MPI deadlocks. It also demands the example's own message. | Stricter about the cause of the failure. Weaker in size: no test now has a write fail before a collective call's last round. The reader did not repeat the deadlock on another file system. |
| Three tests in `failed_writes.rs` let `fsync` pass after an exact repeat of a failed `write`. The two `one_fsync_fails_whatever_…` now demand an error there (DI7), and a new test demands none after a repeated `pwrite`. The direct test's retry loop demands a failed `fsync` after each failure. | Stricter about hidden losses. Weaker by one needless error after a true retry, which is DI7's cost. The tests of the comparison went with it. |
| EX4's expected failure opened the file for writing and wrote nothing. That is now refused, and has a test. The expected failure writes a header first. | Sound: the old case is now a passing test, and the new one is what is left of the bug. |
| `every_way_to_sync_…` demanded that `dd` without a sync tell the service nothing, but its `close` now must (CR2). A program that keeps the file open makes that case, and `close` is a fourth. The scenes of EX3, CR1 and CR2 have no verdict if their change fails, and accept only the new bytes or `EIO`. RE5's accepts no error at all. | As strict: a write with no sync must still send nothing. The scenes are stricter. |
| The model's `without-highest` and `without-cursor-first` turn cursors on, which the code no longer has | They still fail as they should, but for a design that is gone. With vacancy alone the first passes (237 states), because a vacant range holds nothing higher. `without-calm` tests vacancy, and the sabotage `OfferBeneathHigher` a truncate above an offer. |
| `ct10.py` judges `fsync` together with the bytes, where the first scene judged only the bytes | Sound: the zeros are documented, and the promise is that `sync` fails. But a hang or other wrong bytes passed. **Mended**: it takes only `EIO`, or success with the right bytes. |
| `ex3.py` passed if its write failed, and on any bytes but the old ones | Weaker than the promise, and **mended**: the write must be confirmed, and the read gives it or `EIO`. |
| A fixed bug's scene was played again if it gave no verdict, and one pass was enough | Weaker: a script that crashed on the product's error, or hung, was thrown away. **Mended**: only `INCONCLUSIVE` is repeated, and every play that is asked for must pass. |
| The simulated operator may force voters out beside a stranded old copy (seed 513002214) | Sound: it still gives up only voters that are lost, no repair restores an old copy, and the checker demands every acknowledged change. |

## With lasting faults of the network

The reader wrote none of these changes, and read them without running them.

| change | verdict |
|---|---|
| Under delay, the promise check gives a create 60 s in place of 20, and the fault lasts 150 s in place of 45. Reads and writes keep 20 s, with a reader that keeps its file open. | Weaker, and P122's limit was raised with it. The run had never passed: a lone create by path takes 12 to 14 round trips at delays of 50 and 200 ms, and 19 at 650 ms, which is 25 s. EX12, which let none succeed, is still caught, and the longer fault is stricter. But a create twice as slow passes, and the new reader meets the limit for reads whether or not an open returns. To mend it, judge opens too, and give them and creates some 40 s. The old 20 s needs a create with fewer round trips. **Mended**: the run `slow-opens` gives 40 s to an open and to a create, each in a directory that is open. They took up to 27 and 32 s. A create by path keeps its 60 s in `slow`: it takes up to 55 s there, and took 63 s with those two clients beside it. Under the other lasting faults, opens have 20 s. |
| `--lasting` demands that some waiting call returns every 60 s, in place of each call | Weaker under delay, and more than need be. Four truncates of one file take turns for 15 s each, so the old limit was wrong for them, and it had passed only while the fault never struck. But it found CK3, and now a call of any kind may starve until its deadline while others return. They are counted once a minute, so a standstill of nearly 120 s can pass. No call may fail, under cuts and lost packets each still has 20 s, and CK3 has its own test. To mend it, give each call 60 s again, and 15 s more for each truncate of its file that is ahead of it. **Mended** in that way, but that a truncate has 30 s more. A lone one now takes 41 s. With random delays it can miss its bar once, and one then took 67 s. To let bars stand for more round trips might end that, and was not tried. A truncate is ahead if it began or returned first. |
| `known_bug_us1_…` stored over 100 bytes of data and a hole, which took 13 records, not 512. It now covers a page of data, must pass, and has a twin with a server down. `known_bug_ke9_…` moves to a blind mount, because root's is fixed. | Sound: each expected failure shows what is left, and US1's passing test is harsher, though no page in it is now part data and part hole. KE9's passing test first shows the mount that a seek has ended, and waits for the far size, as its twin with no appender does. A seek that still seems under way is listed as open, and has no expected failure. |
| The scenes of OR2, OR3 and OR12 became passing tests, and demand more. OR12's accepts a kept file that `trash restore` brings back, where it looked only for a name. | Stricter in what they demand. OR12's is sound: the bug was the freed bytes, the runbook gives that way back, and it checks all the bytes of three files. Weaker in three small ways. OR3's and OR12's now take a failed `fsck` for no verdict and are played again, so one that fails only at times passes: it should be a failure. OR3's no longer has a trash, or a migrated file that had bytes: it should keep both. OR2's waits 6 s more before the restore, for its live job, which gives a late note of the lapse time to arrive: a second play should restore at once, and judge only the old job. |
| `a_salvage_goes_on_from_two_servers_of_six_…` gives `recover` the flag that a salvage now needs (RS1). The scenes of OR7 and OR8 lost a second code that they never used. | The salvage's is sound: the flag is the runbook's new step, and every demand is the same. RS1's test demands the wait without it. OR7's and OR8's demands are the same too. They also went from six servers to four, on which neither bug depends. |
| The simulator's check that no storage server keeps anything of a deleted file allows the root's note of lapses (OR2). Any other file's note is still a leak. | Sound: it excuses one row, the root's, which is no deleted file's, and only by that row's size. |
| OR7's scene has its mount make a call before the write. It raced with the mount's return, and failed in two plays of four. | Weaker, and it hid a bug. **Mended**: the race is now an expected failure, OR17. |
| `requests_are_counted_…` stops a member of the file's group. On one seed it stopped the fifth server, so no note was due. | As strict: the workload and the assertions are the same. |
| OR3's and OR12's scenes take a complaint of `fsck` for a failure. | Stricter, as their reader asked. |
| OR3's scene also has a directory with a trash, an empty file and one with bytes. OR2's has a second play, `or2_at_once`, which restores at once and judges only the old job. | Stricter, as their reader asked: all that was demanded before still is. |
| `a_restore_says_that_a_tree_has_lost_files` keeps its second file by a setting on a subdirectory, not on the directory of both. | It relied on FC9: that setting gave the first file a day too, and the `rmdir` took it back. With FC9 fixed, the file rightly stayed and the test timed out. Its demands are the same. |
| `known_bug_or17_…` and `known_bug_mp8_…` became passing tests. MP8's scene has six small servers in place of two, with less room. It waits 120 s for health in place of 60, demands that it lasts for 10 s, and reads the files. | The bug now shows in every play, and never ended by itself, so the longer wait hides nothing. |

## With the traces of the promise check

| change | why |
|---|---|
| The promise check's faults know a connection by both its ends, and not by its source port. | A fault of one node also struck other nodes' connections that had the same port, which the judge was not told of. The judge is unchanged. |
| `as_root_an_append_does_not_succeed_if_an_abort_…` demands that the appender exits with an error. | It also accepted one that was killed (WA1). |

## Copies that start again, and logs

| Test | Change | Why |
|---|---|---|
| `gate::as_root_a_copy_that_the_kernel_has_cut_off_…` and `…_while_other_threads_raise_the_size` | They allow no refusal, where they expected or allowed one. | [D50](bugs/D50-copy-refused-midway.md) |
| `gate::as_root_a_debugged_copy_…` | Its caller now has a debugger, and must still be refused once. | No other caller is refused. |
| `known_bug_pg7_…` | It runs on a mount that is denied `fanotify`, and waits for the mirror's end instead of 30 s. The old case must pass. | [PG7](bugs/PG7-many-readers-set-off-close-write.md) |
| `d90.py` | Its writers have offsets of their own. The old case must pass, in `appends.rs`. | [D90](bugs/D90-far-size-shows.md) |

## Holes of a doubted file

A read-only descriptor is now refused the holes of a file that may lack buffered writes ([EX4](bugs/EX4-lost-buffer-is-published.md)).

| change | why |
|---|---|
| The simulator accepts that one refusal from a read, in a buffered run in which a client may have lost its buffer. | It is the new right answer. A service test shows that stored bytes are never refused. |
| The promise check accepts `EIO` from a read that may have met a hole, after a fault of a mount that may have been buffering the file. | The same. Its self-test has a read of saved bytes, which still breaks the rule. |
| EX4's scenes also read the unpublished file. | Its synced half must be readable, and its lost half must not be zeros. Stricter. |

## A second reading of the changes after `7b02332`

The reader, a model, wrote none of these changes, and read them without running them. This covers the three sections above, and the rows on delays, `--lasting`, OR2, OR3, the trash and MP8 before them.

| change | verdict |
|---|---|
| `judge.py` accepts `EIO` from a read of a hole | Weaker than the new rule needs. It accepts it through a writable descriptor too, which most roles use and MPI-IO relies on. Any earlier call on the faulted mount makes the file doubted, even a closed reader's, and nothing ends that. Stored bytes are still demanded. To mend it, demand that the read's own open has `writes=False`, count only opens for writing on the faulted mount, and end the doubt at a truncate that began after the lapse. Add a self-test for each. **Mended** in that way. The truncate must have begun after the fault's end, and succeeded. A writer that had closed the file still counts. |
| `excuses.rs` accepts `MayLackWrites` | Weaker, and wider than its row says. After any fault of any client it covers every read and `stat` of every file, on any descriptor and of stored bytes too. So no storm shows a needless refusal. To mend it, give `FailedCall` the descriptor's access and the read's range. Demand a read through `Access::READ`, a harmed client that had opened that file, and a block in the range that no synced write covers since the last truncate. **Mended** in that way, with a test for each demand. A write counts as synced by the next sync of its own descriptor, and a block beyond every size that the file has had is no hole. |
| `--lasting` times each call | Stricter, since no call can starve while others return. Weaker for a lone truncate, which has 90 s for 60. That limit was raised after a truncate took 67 s, with no attempt on the system. Reads and `stat` also gain 15 s for each truncate, though the manual says that reads do not wait. To mend it, drop `MISSED_BAR`, and let the first bar stand longer or keep that seed as an expected failure. Give reads a flat 60 s. **Mended**: reads and `stat` have 60 s, and `MISSED_BAR` is gone. The seeds that then fail are an open bug, [CK4](bugs/CK4-truncate-misses-its-bar.md), with an expected failure. |
| The promise check judges opens, and has `slow-opens` and `steady` | Stricter: `slow` keeps its limits, and the rest is new. An open by path still has no limit under delay. |
| Its faults know a connection by both ends | As strict. The faulted node loses the same packets. |
| EX4's scenes | Stricter about the unpublished file. Weaker in one corner: after a refused rename, the old checkpoint is no longer judged. To mend it, demand there that `found` is the end of `GOOD`, or `ENOENT` for a free name. **Mended** in that way, for CT9's scene too. |
| `d90.py` | Sound as an expected failure. But the old scene does not pass anywhere as it was: the test in `appends.rs` first waits for a near size. To mend it, play the old scene as a passing one. **Mended**: it is `d90_log.py`, and demands that the byte is written. |
| The copy tests | Stricter: no refusal is allowed. One case was dropped, a copy with no debugger that starts 3 s after another thread's rise. To mend it, run that script without `PTRACE_TRACEME` too, and demand 3 bytes twice. **Mended**: `as_root_a_copy_that_starts_late_in_another_threads_rise_is_whole`. |
| MP8's scene | Sound. The wait is longer, but health must now last and the files be right, and the bug shows in every play. The layout that first showed it, with two small servers, is no longer played. |
| OR2's and OR3's scenes | Stricter. OR2's first play is unchanged, and both have what their reader asked for. |
| `a_restore_says_that_a_tree_has_lost_files` | As strict. `fc9.py` demands what the old set-up contradicted. |
| `known_bug_pg2_…` | As strict. It takes the most threads of the same five pauses, and counts the watchdog's alone, which are the bug. |
| `known_bug_pg7_…` | As strict. The kernel sends a close's event before it allows a lease, so the new wait misses none. |
| `rq12.py` is in a write transaction | Sound. The old case must pass in `rq12_idle.py`, and lose no commit. |
| OR17's and D50's expected failures, and RN2's, must pass | Stricter. |
| `reads_end` and `readers_progress` write from up to 48 machines, and the first also stops a server | Stricter, with the same limits. No test now has 192 ranks on one machine, which never showed the bug. |
| The test of an abort in `endings.rs`, and those of replaced functions and start times | Stricter. |
| AP1's and AP2's scenes share their outage, and a staged kill also strikes renames and unlinks | The same steps. The two older scenes that stage a kill make neither call. |
| The new `power_cuts` scene dropped `journal_async_commit` after two failures | Sound if ext4 was at fault, since no daemon had started. That was not shown: a drive that breaks a flush would look the same. |
| The pins of disk format 12 and wire format 18 were rewritten under the same numbers | Weaker than CONTRIBUTING.md's rule, and that is how [FE4](bugs/FE4-notes-of-an-unreleased-format.md) came about. No older pin changed. To mend it, raise both numbers and refuse the old 12, or have the rule exempt unreleased formats. |

## RE4's scene

It gave each read a deadline of 12 s, and failed once in the full tests. We timed 100 s of reads in eleven runs on a busy machine.

| build | longest read of each run, in seconds | reads of over 12 s |
|---|---|---|
| `55c2ae1`, without RE4's fix | 10, 15, and over 40 | 0 of 29, 6 of 10, 3 of 6 |
| `7b02332` | 5, 8, 8, 11 | none |
| `5e86e6d` | 8, 10, 12, 12 | at most 1 of 15 |

So 12 s lay within what a read that is not starved can take. The scene now fails on any error at a deadline of 24 s, on wrong bytes, or if more than one read, and more than a third of them, take over 12 s. That catches the same two of the three runs without the fix, and it caught both of two further plays.
The later build's tail may be longer. Four runs cannot tell.

A second reader, a model, judged the new scene stricter about wrong bytes and hangs, and **weaker about starvation**, since some reads may now take 12 to 24 s. It asked for the old limit or an open bug. That is not mended, and the slow reads are in the known issues.
The same reader judged the mended excuses for refused holes, EX4's scenes and `--lasting` stricter than before.

## A refused rename in the simulator

The judge had no excuse for a rename that is refused because its file may lack buffered writes, though the [semantics](../docs/SEMANTICS.md#buffered-writes) demand that refusal. No seed that CI runs had met it, until a new timer in each node shifted seed 287.
There a client opened `c` and was killed, and another renamed `c` over `a` as the lease lapsed. The judge now excuses that error only if files are buffered, and a client that opened a file which could have that name has died or may have lost a write.

A second reader, a model, found the refusal demanded but the excuse too wide: it never ended, and followed names through renames that had failed. It now stops where the name was last freed, by that reader's edit.
It still ignores the rename's target, and counts openers that had closed. So it could hide a doubt that falls on the wrong file, though no wrong byte.

## Other tests that changed with disk format 13

The same reader went through every changed test.

| Change | Verdict |
|---|---|
| N4's scene was deleted, since the packages turn leases off | Weaker. It has been restored, and the bug is open for other nodes. |
| The README lists only the bugs that lose data or answer wrongly | Narrower. The manual's list is still checked whole. |
| One drawn seed in twenty has spare seats | Those seeds have another workload. |
| Nine configurations of a model of write leases were removed | Sound: that design was never built. |
| PG13 must pass, and expects `ENOLCK` first | Stricter, but the manual now allows that error. |

`fewer_than_k_servers_that_are_forced_out_…` then failed at 8+2 on seed 0. With other dice, its four cut-off servers were four of the eight voters, so the service rightly had no quorum, and the scene could force nothing.
In just that case it now cuts off other members of the same core. Its limits and assertions are unchanged.
A later reader, a model, found that as strict as before.

## Tests that changed with flow control, the read cache and batched commits

That reader went through these too. It found no change that lets a wrong byte, size or name through.

| Change | Verdict |
|---|---|
| The excuse for a refused rename now looks at the target, and leaves out openers that have closed | Stricter |
| Excuses for streams | No effect on other seeds. But `./test` draws no seed that writes behind, except under sabotage. |
| The simulator's long grace is 1.5 times its grace | As strict for dense codes. Weaker for spare seats: the shipped ratio is never drawn, and few faults outlast it. |
| A third of the unbuffered seeds have the read cache | Less cover of the defaults: plain clients fall from 80% of seeds to 53%, and never meet a slow disk's rate. The cache's input file ignores every error of its open. |
| `fortran_direct_access_is_right` expects strided reads to go through the mount | As strict about bytes. Weaker about the route, since it sums reads and writes. |
| Three new files are listed as being in import circles | A weaker lint |
| Placement tests call inner functions; one model's rule was renamed | As strict |

The weaker ones are not mended yet. Two more tests failed in the first full run:

- `a_leader_whose_port_loses_large_packets_gives_way` failed on 5 seeds of 200. The simulated kernel cuts one write in fifty short, and the two halves of the test's first reply then slipped through a path that should stall it.
  The stall came in a later call, which has a limit. Writes on such a path are no longer cut. The test is unchanged.
- FC1's scene failed once under load, and passed 16 of 16 afterwards, because `migrate` said that the file was open. By reading, the backup is taken before the service hears of the close, and the hold then stands until the mount takes a new lease.
  The scene now repeats `migrate` on that refusal alone, as its message says to, for up to 30 s. Its verdict is unchanged.

FC8's scene fills a cluster to 85% with files that fall at random. In one play of fourteen that gave `ENOSPC` before the scene had begun. Such a play now counts as not set up, and is repeated, as are those that never reach full health. Nobody else has read that change.

`a_request_that_arrives_under_its_bar_or_after_it_…` no longer has a fourth run with relays. Its cuts last up to 4.5 s, and with other timing one of them moved the link to a relay, so the next cut held nothing up and the scene's own setup failed.
The three seeds without relays, and the verdict, are unchanged. Nobody else has read that change.
## Spare seats by default

| Test | Change | Why |
|---|---|---|
| `the_default_code_on_twelve_servers_is_restored_beside_dead_servers_with_no_operator` | The long grace is set to the usual one. Its limits are unchanged. | It grows to thirteen servers, and so to 8+2+1, where a dead server keeps its seats for 15 minutes by design. |
| The tests of how many spare seats a cluster gets | Each number needs one more domain. | [That rule changed](placing-spare-seats.md#how-many). |
| The reconciler's unit tests | The fixture says that it wants no further spare seats. | It names its code, and `format --code` does the same. |
| FC8's scene | It also fails unless health returns. | It had accepted a move that stood still, if `status` named the lack of room. |

`a_reader_hastens_only_the_commits_that_it_may_wait_for` and the unit test of `spacing.rs` were deleted with [the spacing of commits](lanes.md#what-was-kept), which was all that they checked. Neither injected a fault.

## A live node keeps its buffers

| change | why |
|---|---|
| `a_flush_that_fails_…` and `a_rerun_ends_the_claims_that_a_live_node_…` fill the disks for longer than the deadline, and no longer cut the holder off | A cut no longer fails a flush. What they demand after the failure is the same. |
| The tests of sieving declare their descriptors to be an MPI rank's | Others now get `EIO`, which the first of them also demands. |
| The scene of the sabotage `ClaimOverData` overwrites another node's bytes | It had stopped catching its switch, since a stream no longer began on the holder's own bytes. Its demand is the same. |
| The simulator's drawn plans have changed, and with them the storms of the tests of requeues, the trash and quotas | They draw the shipped defaults in half of their seeds. Rules with no staged trouble are sabotaged on synchronous clients with narrow codes. |

## A second reading of the checks of write-behind

The reader, a model, wrote none of these. It read them, and ran only the first four.

The judge of the [stream check](../testing/audit/STREAMS.md) had [three rules relaxed](testing-write-behind.md#how-the-judge-got-its-rules). None lets a wrong byte through, but two accept more errors than the manual.
A narrower copy of the judge was run on six records. It found no further error that the manual forbids, so nothing has hidden there yet. The narrower rules are not in the check.

| Change | Verdict |
|---|---|
| Each program has a session of its own | As strict. The manual refuses old sessions, and the first run's programs still meet that. |
| `syncfs` may give `EIO` on a node that has ever failed | Weaker. The excuse never ends, and outlives a restart of the mount, so after the first `all-kill` it covers every `syncfs`. To mend it, demand a write of this mount's process that was unsaved in a fault, and allow one error for each such descriptor. |
| A descriptor with a lock may give `EIO` after a fault of over 10 s | Weaker. It covers every later call, though the ranks' locks are shared, and the manual lets those go on unless another node has asked for a lock. The manual does not allow the write that was under way to fail either. To mend it, demand another node's lock. |
| Two older rules of that judge | Wider than the manual. Another node's open for writing excuses `EIO` after a pause of any length, where fencing needs a lapse. And a successor that ends one lost run excuses zeros in that descriptor's later runs too. Files are also under 64 MiB, so only the self-test meets that bound of a claim. |
| The simulator excuses a time-out on a seed with a short deadline | Sound: the call must have waited it out, and the shipped deadline has no excuse. It is wider than its README says in two ways. A slow network or disk excuses it with no fault, and so does any daemon's fault, even one that the code should go around. `Lapsed` and `NoAppendTurn` get that excuse without the wait. |
| It excuses a time-out beside a claim | Sound about bytes, and wider than needed. It ignores the range, so it covers a read or write far from the claim, which should not wait. It also counts the caller's own claims. To mend it, demand an overlap with another client's claim, or a call that needs the file's end. |
| No write is cut short on a simulated narrow path | As strict. The dice are drawn as before, and other paths still cut writes. |
| FC1's scene repeats `migrate` on "it is open" | As strict about the kept file. Any other error, or 30 s of that one, still fails. The cause was found by reading only. |
| FC8's scene takes `ENOSPC` in its set-up for no verdict | As strict about FC8, since the test fails if no play gives a verdict. It would miss an early `ENOSPC` that comes only in some plays. Its later demand for health is stricter. |
| `a_request_that_arrives_under_its_bar_…` has no run with relays | Weaker by that run: a late truncate that travels by a relay is no longer tried there. The other runs are unchanged. |
| `the_default_code_on_twelve_servers_…` shortens the long grace | As strict about bytes. Weaker about time, since the shipped setting no longer has to meet its limits. |
| `a_flush_that_fails_…` and `a_rerun_ends_the_claims_…` fill the disks | As strict. The cut has a new test, which demands that no byte is lost. |
| The tests of sieving declare a rank's descriptor | Stricter |
| The scene of the sabotage `ClaimOverData` overwrites another node's bytes | It had stopped catching its switch, since a stream no longer began on the holder's own bytes. Its demand is the same. |

That reader then changed the stream check's judge, after two false alarms in long runs (`a661aa44`). A later second reader, a model, found that this lets no wrong byte through.
But `is_old_jobs` is too wide: it should require a taker that succeeded, and that started after the lapse.

| Change | Why |
|---|---|
| A short write on a mount that was killed during the call counts as a returned write and a failed one | The kernel sends a large call in pieces. The part that was written must still read back or give `EIO`, and any other short write still breaks W6. |
| A rename or link may give `EIO` if its program began before its node's lapse ended, and another node opened the file for writing or truncated it during that lapse | The [manual](../docs/SEMANTICS.md#requeued-jobs) demands that refusal. The self-test has a newer program, a shorter pause and no taker, which all still break W6. |

## Kept bytes, and the end of `--disjoint`

No second reader has checked these yet.

| Test | Change | Why |
|---|---|---|
| The simulator's judge of streams | A descriptor that has written before one of its earlier ends may have claimed from an earlier end up to a chunk before a write, or from one inside it. Only such claims may be lost. | A stream may now [skip bytes](rewrites.md), which stay claimed. Other descriptors are judged as before. |
| The simulator's write-behind workload, and `streams/random.rs` | They also read, rewrite and skip near the end, and one client of the latter does not trust its clocks. So each seed makes other calls than before. | New patterns. |
| The two staged troubles of kept bytes, which are new | They run with pages of 1,000 records. | With a seed's tiny pages, members refuse a second claim in the chunk, so the scene could not be set. |
| Six tests in `service/permits.rs`, two of `applications/permits.rs`, one each in `endings.rs` and `faults/buffered.rs`, the scenes of CT10 and FB11, and one of the checker's | Deleted, with the sabotage switches `BufferBesideReader` and `ReopenSilently`. | Each needs two nodes to buffer one file under permits, which nothing can do any more. |
| Tests in `permits.rs`, `lost_buffers.rs`, `takeovers.rs`, `rollbacks.rs`, `mpi.rs` and CT11's scene that ran with `--disjoint`, or with and without it | They run without it. Where a write could be accepted and then lost only under `--disjoint`, it must now be refused. | Likewise. |
| Four tests in `dead_writers.rs` and one in `scenarios/times.rs`, of a buffer that its process left behind | They make the same conditional write through `Liveness::if_vacant`, with the same faults and verdicts. | Write-back of mappings still uses that path. |
| The checker of buffered writes, in the simulator and in `soak` | Write-only descriptors have lost their leeway. | Stricter. |

## When write-behind became the default

All 842 tests on real processes were first run on the new defaults, unchanged. 56 failed, and each was looked at as follows.

| Tests | Why they failed | Now |
|---|---|---|
| Three trials that kill their mounts | Unsynced bytes gave `EIO`, as the new promise allows. | Every trial, scene and run of the first promise check has synchronous files. Many that passed would have passed idly: "a returned write survives the loss of a server" shows nothing if the write is still in the mount. |
| The scrubber's | It counts flipped bytes as damaged fragments. We suppose that two fell in one large fragment. | Synchronous, as a trial |
| About forty of `stripeline run`'s direct path | `run` leaves plain writes to a mount that writes behind. | Their mounts are synchronous. MPI-IO and Fortran also run on the defaults. |
| Five on a mount's memory and parked writes | The budget is larger. And they used the `fsync` of an unwritten file as a ping, which now asks the servers for claims. | Synchronous, and the file is written first. The stall of 290 ranks runs both ways. |
| The growth from 12 servers to 24 | Spare seats add a second code, with its own groups. | It turns them off. |
| An evicted mount's write | **A bug:** the attempt to buffer came before the check for eviction, and gave `EIO` for `ESHUTDOWN`. | Fixed |
| Two scenes, at a load of over 200 | They ran out of time. | Unchanged |

One trial runs on the defaults, with the strict judge, beside three frozen servers. Two weaker tests are mended. FC1's scene unmounts its writer before the backup, and no longer repeats `migrate`. `fortran_direct_access_is_right` counts writes apart from reads.

## Short reads under `stripeline run`

| Test | Change | Why |
|---|---|---|
| The tests of the preload library, the C API and MPI, and the promise check's direct reads | They set `--direct-reads`. Their limits are unchanged. | They test the direct path with reads of 40 kB to 1 MiB, which [now go through the mount](strided-reads.md). |
| `a_long_run_of_small_reads_is_left_to_a_mount_that_can_read_ahead` | It is now `short_reads_are_left_…`, and expects all 13 MiB through the mount, not the last 5. It adds calls of 256 KiB. | That is the new rule. |

## A second reading of the changes for the new defaults

The reader, a model, wrote none of these. It read the modified and deleted lines of the tests on real processes, the service tests, `testing/`, the checker and `soak`, from `ca01291d` to `60caf4b4`.
It ran only the stream check. It did not read the golden files, or unit tests inside the product's crates.

No change lets a wrong byte through a judge. These are weaker, or now try less:

| Change | Verdict |
|---|---|
| Trials, scenes and the first promise check are synchronous | As strict about a returned write, which is their purpose. But the shipped default now meets faults on real processes in far fewer tests: chiefly one trial, the tests of write-behind and the stream check. No scene is played with `WRITE_BEHIND`. |
| The three tests in `applications/quotas.rs` are synchronous | Weaker. No test on real processes fills a quota under write-behind, where [it is inexact](testing-kept-streams.md#what-was-found). To mend it, run the first both ways. |
| Those in `failed_writes.rs` are synchronous | As strict there. On the defaults, they no longer show that `fsync` reports a failed write. |
| Those of a mount's memory and parked writes, in `trouble.rs`, `hoarders.rs` and `stalls.rs`, and the overtaking in `crowds.rs` | As strict for synchronous mounts. No test on real processes bounds a default mount's memory, or a user's share of it. The stall in `crowds.rs` runs both ways. |
| `as_root_an_unseen_callers_truncate_cuts_what_another_mount_has_buffered` uses `--buffered` | Weaker: it passes idly. Two nodes have the file open, so nothing is buffered. To mend it, stream over 64 KiB on default mounts. That gave the right file by hand. |
| CT11's scene has no `--disjoint` | Weaker: it is synchronous, so it has no buffer for the old run to spoil. |
| `random_programs_are_told_the_same_…` is unchanged, on the defaults | Weaker. `run` now leaves plain writes to the mount, and direct reads alone can satisfy its last demand. To mend it, run it both ways. |
| Tests under `run` and the C API, and the stream check, set `--direct-reads` | As strict about the direct path. Few tests take the shipped route for short reads. |
| The simulator draws each default in half of its seeds | The same number of seeds now has half as many under the strict judge of synchronous writes, and half as many with narrow codes. Sabotages keep the strict judge, and two cues are no longer excused. |
| The simulator's judge lets a descriptor that has gone back claim from an earlier end | Weaker, and wider than the manual, which also demands a filled gap before a skip. It excuses only `EIO`, in a harmed node's range. |
| The stream check excuses an old job's rename or link | Wider than the manual. Any other node's open for writing counts as taking the file, even by a rank of the same job. It excuses only `EIO`. |
| The late truncate has no run with relays; the restore on twelve servers has a short grace | Weaker, as the reading before this one says. |
| The growth to 24 servers turns spare seats off | As strict. An even share after growth is not checked there with the shipped setting. |

These are as strict as before, or stricter:

| Change | Verdict |
|---|---|
| The deleted tests, scenes and sabotages of `--disjoint`, and its runs in `permits.rs`, `lost_buffers.rs`, `takeovers.rs` and `endings.rs` | Each needed that feature. The other runs keep their demands. |
| `dead_writers.rs` and `times.rs` use `if_vacant` | As strict: the same faults and verdicts. |
| The checker and `soak` lose the view `WriteOnly` | Stricter |
| The simulator's open of an input file must explain its error | Stricter |
| A failed flush is staged with full disks | As strict. Outages have tests of their own. |
| The tests of sieving | Stricter: another descriptor is refused, and the unlock must fail. |
| `fortran_direct_access_is_right` counts writes alone | Stricter about writes. It no longer demands that the reads use the mount. |
| `short_reads_are_left_…`, and the numbers of spare seats | As strict: exact figures, for new rules. |
| An idle file is written before its `fsync` serves as a ping | As strict |
| FC1's scene unmounts its writer; FC8's demands health | Stricter |
| The scene of `ClaimOverData` | As strict |
| The stream check splits a write that its mount's death cut short | As strict. The self-test shows that the returned part may not read as zeros, and that other short writes still fail. Its bound on a claim moved by 1,000 bytes, with the write that it added. |
| The random streams, the models of claims, the fuzzer's paths and the old kernel's checks | They only gain cases. The models' earlier rows are unchanged. |
| The browser's helper, the watched page, the slow syncs and the removed field `usual_time` | No demand changed. |

After that reading, two of the weaker tests were mended: the truncate in `rollbacks.rs` cuts a stream, and the random programs run on synchronous mounts, as they used to.
Three more changed after the first full run. A second reader, a model, has since read all five.

| Test | Change | Verdict |
|---|---|---|
| Two that read `getstripe` on a mount that `syncfs` does not reach, in `old_syncs.rs` and `unasked.rs` | They expect its new words. | As strict as before |
| The truncate in `rollbacks.rs` | It cuts a stream. | Sound, but it did not prove that the writes were buffered. It now also cuts a stream in the middle, and counts the records that are left. |
| The random programs | They run on synchronous mounts. | They should run both ways, and now do. Only the synchronous run demands that calls go around the mount. |
| `…keeps_the_size_of_a_mapped_file_though_the_servers_stall…` | Under load it failed 4 times in 30 with the code of `ca01291d`, and 2 in 17 now, on a far size. By reading, the stall ends the mount's watch, which makes the size far by design until it has caught up. `e5e49541` let every reading wait for a near size. | **Weaker,** since a far size was accepted at any time, and for as long as `wait_until` waits. |

That test now has the form that the reader asked for. It accepts a far size only if that is exactly `3 << 61`, and only from a caught stall until the first near reading after its thaw, for 5 s at most after the thaw.
Any other wrong size fails at once.

## The simulator's judge of streams

The first six changes are stricter. The last two excuse more, each only what the manual states.

| Excuse | Before | Now |
|---|---|---|
| `EIO` on a lost claim, and a size that covers one | Any fault of the holder before its sync, however brief or long ago. With a short deadline, also any fault of a server. Any full disk. | The holder died, could have lost its lease, or met full disks for a whole deadline. A fault that passes excuses an `EIO` only around that call, and with the shipped deadline only if it is the holder's own and lasts 2.2 s. |
| A size that covers a silent holder's claim | Until the next truncate | Also only until that holder's sync has succeeded |
| A rerun's hole in place of a lost write | Any descriptor of the syncing node had written before it | The syncing descriptor itself had |
| A time-out beside a silent holder | Any call on the file | A write must meet the claim, and a read the claim or the file's end. |
| Claimed gaps | Any descriptor that had gone back in the file | One that has written into bytes that it had skipped, or has skipped a sixteenth of a write at most |
| An overtaken write | Any buffered write of a harmed node to that file | That byte, another client's change to it, untrusted clocks, and a fault before the sync |
| Which sync closes a write's claims | Any on its node, until one had failed | Not one whose descriptor was opened after the node could have been fenced. A fenced run loses what it had not synced, and only its own descriptors are told. Seeds 1000504, 1001051 and 1001499 were false alarms. |
| Gaps after a tiny skip | Only if the descriptor had gone back | Also if it had only read, as the client has it |

## Reruns

When a rank's zeros for lost bytes were taken away, and a rerun's release was narrowed:

| Test | Change |
|---|---|
| `lost_bytes_are_zeros_only_to_a_successors_rank…` | Replaced by one that demands `EIO` under the lock, and one that demands no loss under it. `a_rerun_waits_for_the_dead_holder_once…` expects errors for its zeros, in the same time. |
| `a_dead_nodes_job_is_run_again…` | Its sieving rerun followed a first run of plain writes, which now gives `EIO` by design. That rerun is collective now. A new test kills a job that sieves, and runs it again. |
| `a_successor_knows_whether…` | It closes the rerun's descriptor first, because a node now asks once while it has the file open. |
| The simulator's rerun | It repeats the lost call and those that follow with no gap, since one call no longer ends a stream that is known to go further. |
| `claims/rerun.cc` | Rewritten for the new rule. Its exception is narrower, and the old rule fails it. |

## A second reading of the changes for the release

The reader, a model, wrote none of these, and read the tests and not the product. It did not read the golden files or the models' code, and ran none of these but the stream check.

| Change | Verdict |
|---|---|
| The tests of a rank's zeros become two: `EIO` under a lock, and no loss under one | Stricter: no read of a lost byte may succeed. The second shows by a count that a whole-file lock still buffers. |
| `a_dead_nodes_job_is_run_again…` reruns collectively | Weaker, because the promise is. A job that sieves can no longer be run in place over a first run that did not, as when one rank becomes several. The new test of sieving has no lost byte, and demands that. |
| `a_successor_knows_whether…` closes its descriptor first | Weaker by one case: the answer is no longer demanded to change while the file stays open. |
| The simulator's rerun repeats the contiguous calls too | Weaker by design. It also takes in a neighbour's contiguous calls. Only the staged scenes check how far a rerun must write. |
| The simulator's excuses for lost claims, time-outs, gaps and overtaken writes | Stricter. With a short deadline, any delay around a call still excuses its `EIO`. |
| It does not take a new descriptor's sync as closing an abandoned claim | Sound for a fenced run. It is wider than that, since a possible lapse is enough, and a lapse alone fences nothing. It excuses only `EIO` and sizes. |
| It lets a descriptor claim across a skip of a sixteenth of a write | It follows the client, and the manual now states that rule. |
| It excuses a size only until the holder's sync, and a rerun's hole only by the syncing descriptor's writes | Stricter. The first is a further pass over the same history, and has a unit test. |
| Four of the model's `without-*` configurations leave out the seals too | As strict about those rules: each has a twin that passes with only the seals left out. They now show that each rule is needed without seals, and not in the shipped protocol. |
| `without-clearing` must pass | Weaker, as its author says. Nothing shows any longer that the rule is needed. No configuration of the shipped protocol changed. |
| SI1's expected failure | New. The simulator's limit of 20 s is unchanged. Seed 349 missed it, and the product was fixed. |
| The test of a mapped file's size accepts a far size only around a caught stall | Stricter than the wait that it replaces. It is weaker than its first form only by that size, for 5 s. |
| The truncate in `rollbacks.rs`; the random programs, both ways | Stricter. The first now counts records to show that it buffered. |
| CT11's scene streams | Stricter: a verdict needs the old run's bytes to be lost. As read, `play_up_to(8, …)` demands eight verdicts from eight plays, where its author meant one from up to eight. On this reading it went back to `play_up_to(1, …)`, as before the change. |
| `a_disk_that_is_nearly_full_grants_no_claim_…` moves | As strict |
| The configurations of `claims/room.cc` | They follow the new design. The two for another program and a restart expect the property to fail, which is RM1. |
| The tests of a frozen holder and of a set time move to files of their own | As strict |
| The stream check excuses `EIO` in the gap before an append | It was wider than the rule in two ways: any silence excused the gap, and zeros there passed. Both are mended. |

That reader narrowed the judge of the stream check. **Those changes have had no second reader.** The self-test has a doctored record for each.

| Excuse | Before | Now |
|---|---|---|
| A claim | Any fault of the mount, until a close or a rerun | A death, or 3 s of silence. It ends soon after an unfenced node is back. |
| `EIO` from `syncfs` | The node had ever failed | A descriptor of this very mount lost its hold, and that was not yet both mended and reported |
| `EIO` under a lock | Any fault of over 10 s | That, and another node's lock |
| A fence | Another node's open for writing, after a fault of any length | An open or truncate that did not fail, and ended over 10 s into the fault. An append's open does not count. |
| A virtual machine's doubt | Covered by the line above | Untrusted clocks, and a rival's truncate or change to unsaved bytes during the fault |
| A refused rename, link or seek | Any fault of its own node during the call | Nothing of its own |
| An old job's rename or link | Any other node's open for writing during the lapse | One that succeeded, by a program that started during the lapse |
| Zeros after a successor's sync | All later bytes of the dead descriptor | The rest of the one stream that the syncing descriptor wrote into |

## Model configurations that no longer failed

Since `08d8f3b4`, a fence seals an epoch before it frees staged fragments. That alone prevents what five older `without-*` configurations were to show, so they passed, and the whole model had not been run since.
For three of them we ran the model before and after that commit. No configuration that must pass had failed.

| Configuration | Change |
|---|---|
| `without-knowing-sources`, `-staging-empty`, `-counting-keepers`, `-settling-narrow` | They also leave out the seals, and fail S7 again. Three new `unsealed-*` configurations show that S7 holds without the seals alone. |
| `without-clearing` | **Weaker:** it now must pass, and its rule counts as margin. Without the seals S4 fails whether or not the rule is on, so no pair shows that the rule is needed. |

## Quotas and full disks under write-behind

| Test | Change |
|---|---|
| CT11's scene, which had passed idly | Both jobs now stream on a mount that writes behind. The scene gives no verdict unless the old run has lost buffered bytes, so it may be played up to eight times. The other job's bytes must also read back. |
| `a_disk_that_is_nearly_full_grants_no_claim_…` | It has moved to `streams/full_disks.rs`, with the same demands. |
| The model `claims/room.cc` | It had a margin that was never built. It now has the [promises](promised-room.md) that were, with the same property. |

`write_behind_limits.rs` is new. It meets a quota, an outage and slow servers on default mounts, and counts records to prove that writes were buffered.
