# Bugs found by the simulator, fault runs and fuzzing

## A failed write could make the vault's index look corrupt

Found by the vault's tests on the simulated disk. A write that failed part way through redb's header left it failing
its checksum, so a passing disk error would have wiped the server. The header now has two copies: see
[storage-engine.md](storage-engine.md).

## A leader whose disk hung stopped the metadata service

Found by a simulated test of a metadata node with a slow disk. The leader's heartbeats need no disk, so nobody replaced
it, and its vault took no more changes. It now hands over: see [metadata-service.md](metadata-service.md).

## Wiping most of a cluster just after its format allowed a second one

Found by a simulated test. The surviving server did not yet know that it was a voter, so it greeted the blank metadata
node too seldom to be noticed. Any node that is out of touch with its leader now greets every second.

## A committed truncate failed at the deadline

Found by the fault test with too many servers down. One request both committed the truncate and waited for its cut, under
the mount's deadline. The wait became a request of its own, with none. That was [EX11](bugs/EX11-truncate-has-no-deadline.md), so it now has a deadline of its own.

## Opening a name that was being renamed over gave ESTALE

Found by a fault run, with no fault. The file was buried between the kernel's lookup and its open, on both of the kernel's
tries. A file now lingers after its last name: `a_file_that_is_replaced_after_its_lookup_can_still_be_opened`.

## With two servers down, compaction made healed data unreadable

Found by five fault tests at once, each of which ends by killing two servers and reading everything. A compaction that
ran then reached exactly k members, so its record was neither complete nor absent, and it hid the chunk beneath it until a
member was replaced. That took a sixth of the grace, which the tests had set to an hour. A blocked reader now waits ten
seconds at most for a replacement.

## Two servers lost during a compaction hid a chunk for good

What was left of that bug once compaction checked first that it could finish: two of the 41 tests, at random. If one of the
two was the compactor, fewer than k survivors held its record, and nothing could ever decide it, though every older record
was intact. This was a hole in the design, which treated a compaction as any other write. Such a record
now counts only once all n members have it, and readers pass over it until then. The check beforehand is gone. The cost is
that a group compacts nothing while one of its members is down.

## A healthy cluster stayed degraded under steady truncates

Found by the test that kills leaders during creates, renames and truncates. A seat counted as awaiting healing while a peer
had news to collect, and every truncate is news to everyone. Only records count now.

## The ballast took up to 38% more disk

Found by the test of 50 checkpoints, whose limit is 15%. The file that holds room against a full disk was an eighth of what
was stored, rounded up to a power of two, and followed the peak. It is now a 64th.

## Found by the simulator

Unless it says otherwise, each has a test that fails without its fix, in `testing/sim/src/scenarios/regressions.rs` or beside the fix. The rates are from the run that found it.

**A mark that outlived its file brought a record back.** A member polled its peers about a record, the file's
tombstone arrived meanwhile, and the member then marked the record. It wanted a fragment that nobody had, for ever, so
health never returned. Two of the three callers of `mark` looked for a tombstone; now `mark` does. About 5 in 1,000.

**An index that rotted under a running server was never erased.** Opening a vault does not read every page, so the
store failed, opened again, and failed again. It now erases its records when it closes on corruption. So it does when it
meets the damage between opening the vault and taking its seats, which 1 seed in 20,000 did.

**Nothing ever read the vault's `format` file again.** Rot there lay unseen until the next start, and then cost the
whole server. The scrubber now mends it. 26 in 1,000: the check for leaks opens a copy of each disk.

**The leader changed every nine seconds, for ever,** once one of four servers was lost. Each new leader gave the dead
server a fresh grace, counted four domains and handed over to the metadata node, which in time counted three and
stepped down. No lease could lapse, so deleted files kept their space. It showed up as a leak.

**A settler that had chosen to fill a record in could never drop it.** It counted on a former, which had been wiped.
It decides once in an epoch, so it now asks for another epoch. 1 in 1,500.

**A move plus one real loss made a group unavailable for good.** The replacement was blank, and so was whatever took
the lost seat; or it was fenced, with too few members left to lift that. Yet the former was up, with everything. The
design had made it a source of fragments, but not a witness. Now a replacement that is stuck reads its former's book
(`store/src/workers/handoff.rs`). 7 in 2,000. The first fix treated every header that the former knew as one that it
might have acknowledged, which left a few records undecidable: 2 in 5,000.

**With no spare but a former, a lost member was never replaced.** The former was kept until the group was whole, and the
group could not be whole without it. It took four tries to say exactly when a former can go: when its successor has all
that it had, or, if the successor is the one that was lost, when no other member lacks a fragment. Being caught up,
and having nothing undecided, may both need the replacement first. The last two variants came once each in 12,000.

**A member looked only at its first page of unmarked records.** Those were covered elsewhere, by a record on its second
page, which nobody told it of because it was a holder. So it marked neither, for ever. The page now turns. 1 in 20,000.
It first turned so slowly that one more seed, with pages of seven records and a dead member to wait for, ran out of time.

**A failed write was read, and then undone by a compaction.** The only wrong answer found: 1 seed in 20,000. A write below
the floor was stored and completed, its writer gave up before the second round, and the compaction's record, which had
waited for a member, then covered it. The design had this window too; waiting for all n made it long. Now members store
no write below the floor, and a compaction goes on only if all n have the floor and all below it is complete.

**The voters shrank to a set that broke promise 1.** Cut off from two of four servers, the leader gave up on them and made
the voters itself and the other two. Then it and one of those were wiped, and the namespace was gone. No set is now chosen
unless a majority of it outlives every metadata node and one server. 1 in 30,000.

**A seat that changed hands twice in a row stalled its group.** The middle holder had never heard of the seat, and had no
book to show; or it knew a header only because it was blank. Either way the last holder must go on to the first. Once each in
33,000. Only the first has a test, which then showed that a former with no book must still count toward the fence.

**A member counted a record as undecided after it had gone.** A reader had asked about it, and the member then went to sleep
with that count, so health never returned. 1 in 20,000: `a_record_that_is_demanded_just_as_it_is_dropped_is_not_counted_as_undecided_for_ever`.

**A voter that restarted waited for a log that only a learner had.** As leader it had sent the learner an entry, and died before
writing it itself. With two other voters lost its vote was needed, and it withheld it for ever. 1 in 36,000.

**redb panicked on a page that another vault had reused.** A request still held a store that had failed, and let go of it after
the directory was open again; redb reads as it closes. A vault that has stopped now reads nothing. 1 in 39,000:
`a_vault_that_has_stopped_reads_no_page_that_the_next_has_reused`.

**An old disk while a seat changed hands lost an acknowledged write.** 43 in 100,000, and long excused. A replacement counted
as blank, and so as the group's one loss, though its former was alive. See [handovers.md](handovers.md). Pinned by the two
`an_old_disk_loses_no_write_while_*` tests in `testing/sim/src/scenarios/handovers.rs`.

**The service freed the book of a live former** to reuse it as a spare, when its successor had been out of reach for seconds.
One real loss then counted as two. `a_former_keeps_its_book_while_its_replacement_is_only_out_of_reach`.

**A former that was the only spare was never let go.** It was kept for records that its successor had yet to be given. The
successor went through its unmarked records a page at a time, from the first in each epoch; the first pages could not be decided
without a third member, and stalled writes brought a new epoch every ten seconds. Such records now skip the queue.
`a_former_can_follow_a_lost_member_though_pages_of_records_await_a_third`.

## A successor gave up on a former that had answered, and a write was lost

Found by reading. See [handovers.md](handovers.md): `an_old_disk_loses_no_write_though_a_successor_and_its_former_were_long_alone`.

## A former vouched for a fragment that had rotted on its successor

Found by reading. One flag meant both "inherited while blank" and "rotted here", so taking over cleared either, and a member that
had acknowledged a record could count as one that had not. They are now told apart:
`no_former_can_vouch_for_a_fragment_that_rotted_on_its_successor`.

## One server behind two addresses counted twice, and a read went stale

Found by reading, and shown by `a_server_behind_two_addresses_counts_once`. A request named its group and epoch but not its
server. If a dead member's address came to lead to another member (a stale DNS name would do), a straggler could be a
witness set all by itself, and a reader passed over an acknowledged write. Every request now names its server.

## Found by fuzzing

**An index that had lost its end made redb panic at every start.** The server would have crashed in a loop, where it
should erase its records and rejoin. The header now notes the file's length: `an_index_that_has_lost_its_end_is_corruption`.
2 inputs in 300.

**Headers were checked in most requests, and in no reply.** An impossible range, unit or rotation overflowed in four
places. Such a header now does not decode at all: `a_header_whose_geometry_is_impossible_does_not_decode`. Clients also
divided by a layout's chunk of zero, and indexed fragments by the seats of a group with another code. These have no tests
of their own: the seeds of `clients_and_servers_outlive_forged_replies` are what found them.

**openraft panics at a letter that breaks Raft's rules**: a vote in the receiver's own name, the last term, a snapshot that
contradicts the log. Five kinds, in 11 inputs of 30. `consensus/src/validate.rs` now refuses them. It also took a commit
far beyond the log on trust, and later built snapshots in a busy loop: 2 inputs in 300. That figure is now clamped.

**A heartbeat's counter that leapt and fell back overflowed the leader's total.** libFuzzer found it in about 1,000 inputs,
where 300 random ones had not: `counters_that_leap_and_fall_back_overflow_nothing`.

**A million items in one `Measure`** were all answered, in a reply too large to send. Found while writing the targets.
The limit was for guests only: `a_request_with_too_many_items_is_refused_as_a_whole`.

**openraft panics at a reply that breaks Raft's rules**, as it does at a letter: an acknowledgement of what was not sent, the
last term, a higher vote in the candidate's own name. 26 inputs in 30, most by assertions that a release build lacks. Such a reply
now counts as none: `voters_outlive_forged_replies`.

**Rows with right checksums and false numbers**, about 1 input in 100: counters at their end, a hull that ended before it began,
a group short of members, a count of groups that asked for 8 GiB, and Raft logs that made openraft panic or spin. A voter now
checks its log when it starts, and is wiped if that is impossible. Only the seeds of `nodes_outlive_false_rows` pin these, and
it takes `SEEDS=200` to meet them all.

**Unmarked records on one byte made an answer of any size**, for no prefix of the range leaves them out. A quota on a guest's writes
would have cost a count at each write. Refusing the answer costs nothing until a chunk has that many records:
`a_pile_of_unfinished_writes_is_settled_and_never_sent`.

## An earlier former vouched for a later one's loss

*Found by the model,* once it had the rule for taking over. At 1+2, seat C passed to E and then to D, and E's records were
erased. D passed over E as blank, read C's book, and stopped being blank, though C had never seen what E acknowledged. With
one more blank member that made a witness set, and a read gave a hole. A page now says whether its sender has lost anything
of its own, and no former before such a one can vouch for the seat. Only the model has a test of this.

## A settler could fill in a record under a compaction

*Found by the model,* once it checked that a compaction changes nothing. A failed write that only a former, an old disk or
a wiped member holds escapes the check beneath the floor. At 1+2 one holder is enough to fill it in, so it could be read and
then undone. [compaction.md](compaction.md) has the mend. Pinned by
`a_failed_write_that_a_settler_could_fill_in_is_not_read_and_then_undone_by_a_compaction`, and the tests of `store/src/book`.

That test passed at first with the bug in place. The checker gave a dead client's calls the same end as the start of the
next call, so the read counted as racing with the write and proved nothing. They now end strictly before it.

## A fenced replacement took the settler's fills

*Found by the model,* once it had S6. At 3+2, two seats change hands while their servers live on. The settler fills a failed write in on both
replacements, and a reader sees it. Only two members have left the old epoch, so the other three still serve a read, which misses it. A fenced
member now refuses a fill, as it did a write. The model's `without-fenced-fills-not` shows the need, and
`a_replacement_takes_no_fill_while_it_is_fenced` pins the rule in the code.

## A record that can be neither filled in nor dropped went unreported

*Found by seed 1028751,* which had one real loss: the service let a former go, to reuse it as a spare, and its book was the only
proof that a failed write had never been complete. Health had not been reported in between. The service now keeps such a former
(`a_former_keeps_its_book_while_its_replacement_is_only_out_of_reach`). With two real losses no such proof
exists, and reads must fail. But `status` then said "catching up" for ever, and `fsck` said "Nothing is lost". Both now name it.
Pinned by `a_write_that_two_losses_leave_in_doubt_is_reported_and_unreadable_until_it_is_overwritten`.

## A lost truncate went unreported

*Seed 1059634,* at 1+2. A cut was on two members; one went back in time and the other was lost, which no promise covers. The group caught up
without it, a later write had its generation, and `stat` waited for the cut for ever while `status` said ok. Members now list the files that are
written ahead of their cuts, and a group in which all have one is degraded. Until such a write no member can know, so `fsck` compares each group
with the service's generation. For the service to do that itself would cost a question to every group of every file that was ever truncated.
Pinned by `a_truncate_that_two_losses_take_away_is_reported_until_the_file_is_truncated_again`.

## Dropped records came back from a former every second

*Found by seed 1082913.* A replacement read its former's book, failed to reach the former before that, and started over. Each time
it inherited again what the settler had just dropped, so it never finished. A book is now read once in a run, unless the reader is fenced. Pinned by
`a_dropped_record_does_not_keep_coming_back_from_a_former_whose_own_former_is_gone`.
That test no longer fails without the rule: since only evidence ends the wait for a former, it drops nothing until that former is removed.
`a_successor_that_cannot_catch_up_reads_its_formers_book_only_once` does.
A member that has caught up now takes no new header in any case, which the model checks (`without-caught-up-rule`).

## A dead settler was never replaced

*Found by a named simulator test,* after a change of message sizes moved its timing. A member asks for a new epoch when the
settler has failed it twice running. But it goes through its unmarked records a page at a time, and a page with nothing for the
settler counted as a success. With exactly a full page, every second page was empty, and the group waited for ever.

## A leader adopted a higher vote in its own name

*Found by the fuzzer's seeded run.* A peer that knew such a vote sent it back, and `openraft` took it while still leading.
An old disk could bring that about too. The leader now takes it as the peer's vote, and steps down.

## A mount outlived SIGTERM when its cluster was gone

*Found by stopping 999 processes at once.* The servers went, and all 870 mounts were still there 78 s later: each was trying to
give its lease back, with the deadline of any other call, five minutes. It now tries for 5 s, and leaves the lease to lapse.
`a_mounted_client_exits_on_sigterm_though_its_cluster_is_gone`
## Found by reading the code

Each was first shown by its test.

- **A server whose identity files were gone took a new id over its old records**, and a server frees every book that
  it has no seat for. That would befall a whole cluster whose `records/` were on disks of their own, once the system disks were
  reinstalled. It now refuses to start: `records_that_have_lost_their_identity_are_not_given_a_new_one`.
- **`sendfile` and mappings missed the program's own preloaded writes**, for only the kernel's writes drop cached pages.
  `posix_fadvise` after each write would spare mapped pages, and cost every checkpoint something. Instead the mount
  gives no pass to write a file that has cached pages: `sendfile_and_mappings_see_a_programs_own_writes`.
- **A failed preloaded `write` moved a shared position back** onto the range that another thread had claimed since, so the
  next write overwrote that one: `a_failed_write_never_moves_the_position_back_over_anothers_bytes`. The kernel
  has no compare-and-swap for a position, so two calls that both came between three `lseek`s could still collide,
  until the mount [made one](preload.md): `claims_between_any_two_steps_of_a_failed_write_never_overlap`.
- **A thread that made only large preloaded calls could never be cancelled**, so joining it hung:
  `a_thread_can_be_cancelled_at_a_large_call`.
- **A client with 76,800 locks lost them all at a failover**, and was never told: its claims no longer fitted the one
  request that declares them, so every renewal was refused. There is now a limit on a client's locks, and unlocks that split
  obey it too: `a_client_is_refused_more_locks_than_it_could_declare_to_a_new_leader`.
- **A connection that was reset before it was accepted failed the accept**, and a daemon then accepted nothing for 200 ms.
  Five a second, from anyone, would shut a port: `a_caller_that_resets_before_it_is_accepted_is_no_failure_of_the_port`.
- **`fsck` exited with 0 whenever its report could not be written**, whatever it had found, and so did `status`:
  `fsck_never_claims_success_because_its_report_cannot_be_written`.
- **`local up` failed if a mount had died**, as after a reboot, and if `STRIPELINE_HTTP` was set:
  `local_up_gets_a_mount_that_has_died_mounted_again`, `a_local_cluster_leaves_alone_the_status_port_that_the_environment_names`.
- **The preload library's threads outlived a program that ended by `pthread_exit`.** They now [end before it](preload.md):
  `a_program_ends_with_its_last_thread_and_its_output_is_flushed`.
- **A client with 360,000 open files could never take a new lease**, so every open failed. Its holds no longer fitted one request
  of 2 MiB; each takes from 2 to 20 bytes as ids grow. They now go in pages of 4,096. A limit on open files would have been simpler, but
  a safe one is about 100,000, which 128 ranks can reach: `a_client_that_outlives_its_lease_keeps_more_files_than_one_request_could_name`.

## The checker gave up on names

*Seeds 1096917 and 1098398.* A long outage fails some eighty creates of three names, each of which may yet take effect. The
search told them apart, so it tried every subset. Failed calls that would do the same are interchangeable once they have begun,
so it now spends the earliest and counts them. That loses no order, and the worse seed takes 23,421 steps where 2,000,000 had not
been enough. A seed that cannot be judged now fails: `hundreds_of_failed_creates_do_not_keep_the_checker_from_a_verdict`.

## A voter that had slept through a change of voters never found the new ones

*Seed 1063255.* The voters went from {1, 2, 3} by way of five to {2, 3, 4}, while 2 was down. Then 3 was wiped by rot, and 1
retired. When 2 restarted, it had nobody to ask, for only a leader's call counted as a lead to other voters, and there could be
no leader without its vote. Now any letter's sender is a lead:
`a_voter_that_slept_through_a_change_of_voters_finds_the_new_ones_with_no_leader_to_call_it`.

## Formers were let go on a word that was not on disk

*Seed 1083200.* A replacement reported that its fence was lifted, its former was let go, and it was killed before its slow disk
had that. It came back fenced, with no former to lift the fence and, at 2+1 with one server lost, too few members. Healed
fragments could have been lost in the same way. Making every heartbeat wait for the disk would have a slow server taken for a
dead one. So only a successor that is ready waits, for half a second, and failing that says that it still leans on its formers:
`a_replacement_that_loses_power_as_its_former_is_let_go_is_not_fenced_for_ever`.

## A group was born with a blank member

*Seed 1086870.* A new server was paused just as it registered, was put in a new group, and lost power. Its disk had no note of
the registration, so it came back blank, as if wiped. Another member of that 1+2 group was lost, and two blanks make no witness
set. Groups are now made only once every server has sent a heartbeat, which follows that note. Seats were already moved only then:
`no_group_is_made_while_a_server_has_registered_but_not_yet_reported` pins the rule. The staged
`no_group_is_born_on_a_server_that_could_still_forget_that_it_registered` no longer fails without it.
- **Preloaded threads that read a growing file through one position missed bytes.** A read claimed its whole length, and gave
  back what lay beyond the end only after another had claimed, and found, the next range. A read now moves the position
  afterwards, and reads again if it lost the race: `threads_that_share_a_position_read_each_byte_of_a_growing_file_once`.

## A compaction kept the only spare from replacing a lost server

*Seed 2014971,* at 2+2 after one loss. A compaction's record had reached all but the lost member, and then a seat moved. The
successor kept its former for the sake of that record, which could not be filled in until all n knew it, and the former was the only spare.

- My first idea was that the successor copy the fragment from its former. The model refuted it in three configurations: at 2+1, in 19 steps, the copy
  completes a record that the settler is dropping.
- Where the code can bear it, such a record now keeps no former once the seat has counted as a loss for it, after a minute.
- At m = 1 it cannot bear it. But there the rule that all must know the record is not needed, as the model's `compaction-*-2+1` show, so it is filled in.

`a_former_can_follow_a_lost_member_though_a_compaction_awaits_that_member` pins both. With more than m seats lost or changing hands at once, and m of 2 or more, the
formers are still kept, and the group then needs another server.

## The checker saw a disagreement in a tie

*Found by seed 1979 on `e32fc3f`.* Two racing writes had the same byte where they met. A read from the left credited it to one, a read
that began there to the other, and each was counted as having lost. Every read had returned the same bytes. A write that lost now
stays good for a byte that the winner shares: `a_byte_that_two_racing_writes_share_is_no_disagreement`. At first it stayed good
there even after a third write had been read: `a_tie_does_not_let_a_failed_write_show_and_then_vanish`.

## A load that stuttered starved healing

*Found by a fault test on two crowded cores.* Two minutes after a stopped server woke, it was healing at 150 KiB/s beside clients that
moved 20 MiB/s. That is the allowance of a burst, which should have ended after 45 s. But any stall of a second or so began a new
burst. It now takes three quiet seconds: `a_load_that_stutters_is_no_burst`. The cause is inferred from the rate, for the run
left no trace of the stalls.

## A format that took two seconds never finished

*Found by a test on two crowded cores,* whose cluster was never formatted. A founder is the only voter, so nobody answers it, and after
2.2 s it took itself for cut off. Each new tenure then ended at once, before a server could register. The simulator has no faults during
`format`; with stalls added, all of 8 seeds hung: `a_format_finishes_on_machines_that_stall`.

## A read timed out while every server answered

*Seed 2101967,* once the simulator kept its hiccups to the end. A chunk of many small records is read a page at a time, and one deadline
covered all the pages, so a read that was advancing failed with "too few storage servers answered". Each page now has its own, and one
that must be tried again no longer starts the chunk over: `a_read_that_keeps_advancing_outlasts_the_deadline`.

## Health was `ok` with a dead server among the voters

*Found by `a_removed_server_is_rebuilt_without_waiting_for_its_grace`,* once in four runs. The rebuild ended before the removed server's vote
had passed to another, and the test's next two kills took the majority. Health is now `degraded` until the vote has passed:
`health_is_not_ok_while_a_removed_server_is_still_a_voter`.
had passed to another, and the test's next two kills took the majority. Health is now `degraded` until the vote has passed.

## A seek that raced a truncate gave a size from several writes ago

*Found by the audit's accordion,* in three runs of four. The mount stores a file's last byte to raise the kernel's size. If a truncate had just
taken that byte it stored nothing, yet the empty store made the kernel drop the reply too. Now it measures again:
`a_seek_that_races_a_truncate_gives_the_size_from_just_before_it_or_after`. The same story saw a size of 8,192 that the file never had, for
the mount mended a page's padding beyond the size that it had measured.

## `fstat` gave a size of 0 after a write had returned

*Found by the audit's accordion,* once in twenty minutes of storms, just after a power loss. So we searched the size rule, the surveys and the vault, in vain.
A trace then showed that the mount had answered rightly: while another thread is in `ftruncate` or `fallocate`, Linux 7.3 gives every `stat` of that inode
the size that it has kept. In a direct race 99 and 93 of 100 were stale, with no fault at all. The mount now refreshes that size at the kernel's probe before
those calls, which costs each of them a `stat`: `a_stat_sees_another_mounts_write_while_a_thread_resizes_the_file`. Holding back the `stat` instead would
have cost nothing, but we cannot see when the kernel is done.
- **A leader handed over twice** (seed 5027148 on `b0181fe`). Having taken itself out of the voters to seat a metadata node, it
  gave that node the lead, while Raft gave it to another. The two deposed each other, and names stalled for two seconds in a
  healthy cluster: `a_leader_that_has_left_the_voters_starts_no_second_hand_over`.

## A dead client's truncate took effect a second later

*Found by `a_job_killed_with_its_nodes`,* in 2 runs of 43: "two mounts disagree". The service sent a cut when its caller asked to wait for it, or else at its next look, up
to a second later. So the first mount to read what a killed job had left saw the old size, and the second saw the new. The checker allows that, but the test rightly
does not. A cut now goes out when it is committed. With a mount killed amid truncates, the file changed later than 0.15 s afterwards in 4 tries of 14 before, and in 0 of 28 after.
`a_truncate_whose_caller_has_died_takes_effect_as_soon_as_it_is_committed` pins it.

## A replaced leader called a truncate complete that it had never heard of

A cut that is not among those pending passed for one that was over. A leader that was cut off has none of its successor's, so it
must first show that it still leads: `a_replaced_leader_does_not_call_a_truncate_complete_that_it_never_heard_of`.

## Learners wiped the votes that an election needed

*Seed 5022953.* Of three voters one was wiped, and the leader logged a change to five just as the power failed. The two newcomers missed
that entry. No leader called them for 30 s and their directories left them out, so they retired their vaults, and the survivors, bound by
the change, were two of five for ever. The faults had taken only one voter. Now a voter retires only while a leader in office answers its
node: `learners_keep_their_vaults_through_an_outage_for_they_may_have_been_made_voters_unawares`.

## A lost successor was counted twice, and so never replaced

*Seed 5058172,* at 3+2. Two seats had changed hands, one successor was destroyed, and the only spares were the two formers. The other successor
kept its former for an unmarked compaction, which awaited the lost member. It could give that up only if the seats with formers, and a lost one
besides, came to m at most. But here the lost seat was one of the two. A member cannot know which seat is given up on, so it now only reports the
compaction, and the service counts. As before, k seats that never changed hands remain, and a former that may hold an unmarked write is kept.
`a_former_can_follow_a_lost_successor_though_another_successor_awaits_a_compaction` stages it,
`a_compaction_keeps_no_former_from_following_a_lost_member_that_was_itself_a_successor` pins the rule, and
`formers_are_kept_for_a_compaction_that_the_other_seats_could_not_decode` the limit. The model's `compaction-release-two-1+2` checks the rule.
- **A client that had been frozen took a lock that had gone to another** (seed 8064193 on `381dcd7`). The grant lay in its socket
  while its lease lapsed. Its reads and writes on that descriptor were fenced, but the call that locked returned success. A verdict now
  counts only while the lease is known to stand: `a_grant_that_waited_out_a_pause_is_not_taken_once_the_lock_has_gone_to_another`.

## A founder that never heard of its group left its successor blank for ever

*Seeds 8008958 and 8082275,* at 1+2. A new server went down just as a group was made for it, and was replaced. Before the successor had caught up,
another member was lost. The first server came back as a former with no book, and so answered as a blank replacement would, passing the question
on to nobody. One member caught up and one blank are no witness set, so the service rightly replaced no one. But nobody had the seat before a
founder: its empty book is all that the seat knew, and had it kept the seat it would have counted as restarted. The model has always had it so.
A former could not tell that it was a founder, since earlier formers may have been let go, so a group now lists the seats where none has been
(wire version 4). The list has a table of its own, so older disks read as before, and their groups keep the old behaviour.
`a_founder_that_never_heard_of_its_group_vouches_for_its_successor` stages it, and
`a_former_passes_for_a_founder_only_if_nobody_had_its_seat_before` pins the limit.
- **A client stayed in an old epoch for good** (seed 9096472 on `e164faa`). Every member that it knew had left the group and restarted
  since, so they agreed to its epoch, and being answered it never asked the service. A round that has lasted 20 s now asks anyway:
  `a_client_finds_a_group_whose_old_members_have_all_left_and_restarted`.

## Two that a reading of the metadata service found

- **A node that had lost its lock could still truncate.** The fence stops reads and writes, but a truncate goes to the service, and named
  no lease. So after lock, freeze and thaw, `ftruncate` emptied what the next holder had written. To check on the client alone would miss a request
  that was already on its way. A truncate through a descriptor with a lock now names its lease (wire version 5). The leader refuses it if the lease is
  lapsing, and otherwise gives the lease its full time again, which spares ordering the cut against the lapse, and leaves the log's format alone.
  That left a cut that stalls for longer than a lease, which [grants now wait for](leases-and-locks.md#a-truncate-that-outlives-its-lock).
  `a_frozen_node_that_lost_its_lock_cannot_truncate_what_the_next_holder_wrote` has it on real mounts, and
  `a_truncate_that_was_held_up_while_its_lock_lapsed_fails_and_changes_nothing` holds the request up on its way.
- **`statfs` gave no free space just after an election**, for the new leader had heard from no server. To wait 1.5 s for them all was not
  enough: one that does not know the voters is found only after 5 s. It now waits for the first, and takes the silent to be as full as
  the others: `a_new_leader_does_not_call_the_disks_full_before_it_has_heard_of_them`.
`a_former_passes_for_a_founder_only_if_nobody_had_its_seat_before` pins the limit. In the model, `without-founders-vouch` is stuck
in 3 steps as the seeds were, `without-only-founders` loses a write in 11, and `unlisted-founder-1+2` shows that the old behaviour is safe.

## A client stayed in an old epoch for good

*Seed 9096472 on `e164faa`.* Every member that it knew had left the group and restarted since, so they agreed to its epoch, and being
answered it never asked the service. The first mend was a second timer: ask anyway after 20 s. Now a server agrees only to an epoch in
which it has a part: `a_client_finds_a_group_whose_old_members_have_all_left_and_restarted`.

That alone could not replace the timer, for a member that was replaced while cut off agrees in good faith. But the fence leaves fewer
than a read quorum in an epoch that the group has left, and one server down leaves at least that many in a live one. So a round asks
when no read quorum has agreed for 3 s: `a_client_finds_a_group_though_an_old_member_that_is_cut_off_still_agrees_to_the_old_epoch`.

## A leader whose vault failed left without a word

*Seed 10046457 on `15c9c99`.* The leader met a rotten page of its index and wiped its voter. The others waited out its silence, about
2 s, which was the client's deadline. A leader that stops cleanly or has a slow disk hands over through Raft, but here Raft had stopped with
the vault. So the leader now asks the others for their logs and tells the best to take over (`consensus/src/transfer.rs`). The
seed's call then took 0.2 s. One that has restarted refuses unless its log is as good as the best that it saw, as it would refuse a vote.
`a_leader_whose_vault_fails_names_a_successor_so_that_no_call_waits_for_an_election` fails the disk instead, since a leader
that has long run has its pages cached, and meets rot only at its hourly scrub.

## A reader's hedge fed on itself during an outage

*Bent seed 11100993.* Every member answered, but they were no witness set. Each such attempt ends at its hedge, and its time went into the mean of
which the hedge is three times. After two minutes a reader slept for 10 s between attempts, and it slept through every spell of health until its
deadline. Drawn seeds hid that, for their one calm lasts. Only a lookup that succeeds is timed now. After an outage of a minute a read had returned
15.7 s later than a write: `a_read_that_waited_out_an_outage_returns_as_soon_after_it_as_a_write`.
Bent seeds 12042649, 12053198, 12060202 and 12063030 on `1ed1916` were the same. With that mend alone each replays unchanged for over two
minutes of its read's wait, and the read then returns before the first lull.

## A retried `server remove` said "unknown server" though it had worked

*Found by reading.* The log answers a retry as it did the first attempt, but the checks came before the log, and by then the steward had
forgotten the server. To look up the first answer before checking would miss an attempt that is still on its way. So an objection is now
committed too, under the request's id: `a_removal_whose_reply_is_lost_gets_the_same_answer_after_the_server_is_forgotten`.

## Truncates that waited for one group held up all others

*Found by reading.* The leader had 4,096 cuts in flight at most, lowest file first, and those of a group that was down never gave up their
places. The limit now counts files with the same groups. A limit for each group would not do, for wide files would fill those of the healthy
groups too: `thousands_of_truncates_that_wait_for_one_group_hold_up_no_other_file`.

## A killed process waited for a directory that a stuck `stat` had locked

*Found by `a_process_that_waits_for_servers_can_be_killed`,* once, and then staged. The kernel holds a directory's lock through a lookup, and ours
measured the file. With its servers down, whoever then made a name there slept on that lock, where no signal reaches. After five seconds a
lookup now gives a fresh lane unmeasured, and its caller waits in the next request, with no lock. Less would cost a busy checkpoint's opens a second measure:
`a_stat_that_waits_for_servers_does_not_keep_its_directory_locked`. A `link`, and a create that another node has just forestalled, still measure under the lock.

## An open knew that the lease had lapsed, and waited for the renewal to find out

*Bent seed 12068785 on `1ed1916`.* A client thawed with its renewal waiting on a connection to a leader that had since lost power. An open went
over a new connection, was told of the lapse, and waited for the next lease. But only the renewal could give up the old one, and it noticed
its dead connection 3 s later, past the deadline. Now whichever call hears first gives the lease up, and the seed's open takes 39 ms:
`an_open_that_hears_of_a_lapse_does_not_wait_for_the_renewal_to_hear_of_it`. The error had also blamed the old lease, where only the service
can be at fault: `an_open_that_can_get_no_new_lease_blames_the_service_and_not_the_old_lease`.

## The epoch that a reader demanded made the members forget its demand

*Bent seed 12055001 on `1ed1916`.* A fragment of an unmarked record had rotted, so a reader needed it settled, and that takes a new epoch. Demands
were forgotten with the old one. The record was not on the first page of the unmarked, so it waited 0.8 s for the reader to ask again, and the
read missed its deadline of 2 s. A demand now stays until the settler has had it:
`a_reader_need_not_ask_again_in_the_epoch_that_its_demand_brought_about`. The seed's read then takes 1.8 s, on a network that delays a tenth of
its messages by up to 0.3 s. Both of these mends shift a seed from its first seconds, so to replay the two they were switched on just before the failure.

## A new lease lapsed before its last page

*Found by reading, and then staged.* A client renews only once all its holds are taken again. If the pages took longer than a lease, it began
afresh, for ever. Each page now gives the lease its full time: `a_new_lease_does_not_lapse_while_its_pages_come_over_a_slow_link`.

## A rank that had once truncated a file made its `stat` crawl

*Found by reading, and then staged.* A thread that never sleeps shows no system call, so its last resize never seemed to end. Beside local writes, which make the
kernel drop our sizes, a `stat` then refreshed until one got through: in one run with eight writers, a median of 220 ms and up to 1.1 s. A resize is now over once its thread has run
for 30 ms outside the kernel, and the same calls took 4 ms and up to 57: `a_resize_is_over_once_its_thread_has_computed_though_that_never_sleeps`.

## A member that had just caught up could deny a complete record

*Suspected from reading.* A size leaves out writes that are not yet on disk. A wiped holder that was sent such a write again inherited nothing for
it, and could catch up before its sync. It would then have counted against a record whose end a `stat` had already shown. Only a member that is caught up leaves writes out now:
`only_a_member_that_is_caught_up_leaves_a_write_out_and_the_others_wait_for_it`. A second reading found no way to stage the wrong size. A restart begins an epoch, and
a writer draws a new version in each, so a holder is never sent what it lost. The rule stays, for it is the cautious one.
## A seek gave the size from before a truncate that had returned

*Found by the audit's accordion,* in a storm. The file grew and was cut while another thread's `stat` was under way, and that answer overtook the seek's.
It was a [known gap](fuse.md#a-seek-against-a-truncate), thought too rare to pay for: `a_seek_finds_the_end_of_a_file_that_grew_and_was_cut_while_starved_threads_stat_it`.

## A lock overtook a killed holder's truncate

*Found by the audit's heirs,* in a storm on a busy machine. A grant waited for committed truncates, but not for one that was waiting for the voters' disks.
That then [cut what the next holder had written](leases-and-locks.md#a-truncate-that-outlives-its-lock):
`a_lock_does_not_overtake_a_killed_holders_truncate_that_is_not_yet_committed`.

## One old disk lost a committed change of metadata

*Seed 14185718 at `81128e7`.* A cut-off leader counted an acknowledgement that the voter had since forgotten. The fault was in the design's rule, and is
[told in full](metadata-service.md#a-voter-that-restarts): `an_acknowledgement_forgotten_by_a_voter_in_doubt_commits_nothing_that_is_then_lost`.

## A disk that went back once is accused again

*Bent seed 15204538 at `ee866d9`.* At 1+2, a member's disk went back, and it caught up. A minute later a second member was wiped, and all lost power. The first
then called its disk old again, which left two blank members and a group that never answered. No answer was wrong. A peer's cursor
into the lost part of its log stayed ahead of its head until it logged something new. Now catching up moves the head on. The seed itself was not replayed with the mend,
but the staged case fails without it: `a_disk_that_went_back_once_is_not_called_old_at_its_next_restart`.

## An old disk and two servers silent for over a minute lost a write

*Seed 22039904 at `c5f6033`.* At 2+2 a read found an empty file after 4,622 bytes had been acknowledged. The answer is wrong, and the checker is right.

| Time | Event |
|---|---|
| 3.3 s | The write is on `store1`, `store2` and `store4`. `store3` misses it, and no mark is ever stored. |
| by 4.5 s | `store2`'s disk goes back to before the write. `store1` and `store4` stop, and hung disks keep them from serving for over two minutes. |
| 65 s | Both are replaced. Their successors are waiting, so calls stall, as they should. |
| 125 s | The minute of `LOST_AFTER` ends. `store2`, `store3` and one blank successor are a witness set, and none knows the write. The formers are released. |

With the successors' wait tripled, as an experiment, the seed passed, but a longer hang would have brought the fault back. The timer is now gone:
see [lost-servers.md](lost-servers.md). `an_old_disk_loses_no_write_however_long_the_other_holders_are_silent` stages it at 2+2 and 1+2, and read stale bytes at both before the fix.

## A voter that could have been repaired was set aside

*Seeds 21000490 and 21014046 at `2596c84`.* A power cut spoilt one sector of a voter's index. (The failed writes in the first seed came later, while the node was off.) The vault
opened, and the voter then met the bad page. The next opening would have rebuilt the index, but a leader's `Enlist` came first, and any corruption counted as beyond repair.
A failure of an open vault's index no longer does: `a_voter_with_a_bad_page_in_its_index_is_repaired_even_if_it_is_enlisted_first`.

## A metadata node's damaged voter was never replaced

*Seeds 21015506 and 21000821 at `2596c84`.* A metadata node does not ask to vote for 30 s after its disk has failed. Each refused opening counted as such a failure, and one came
every 15 s, so no leader ever asked for the new voter that sets the damaged one aside. Damage beyond repair no longer counts, though a failure to set it aside does:
`a_metadata_nodes_voter_that_is_damaged_while_it_runs_is_replaced`.

## A long run of bad sectors was reported with no file's name

*Seeds 21005192 and 21010928 at `2596c84`.* A read that met more than 16 unreadable blocks returned the bare `EIO`, which looks like a passing fault. It is now `Unreadable` and names
the file, as is a page of the index that cannot be read: `a_log_with_a_long_run_of_unreadable_blocks_is_named_and_refused_as_unreadable`.

## A node read buffered bytes that another node had overwritten

*Seed 22074615 at `c5f6033`.* Two nodes buffered one file under write-only permits. The first sent a record, which one server was slow to acknowledge. The second overwrote
part of it and synced. The first then read its own bytes from its buffer, though every later reader saw the second's. A program can only do that under `--disjoint`, and only by
breaking its promise. The simulator does it because its scans read through write-only handles. We could have excused it in the checker, but chose to keep promise 4: without an
exclusive permit, a read that overlaps the buffer now drains it and asks the servers. The cost, which we did not measure, falls on `--disjoint` programs that read back unsynced
bytes on several nodes: `a_disjoint_descriptor_does_not_read_buffered_bytes_that_another_node_has_overwritten`.

## A read that outlasted its permit gave zeros in place of truncated bytes

*Seed 22045529 at `c5f6033`.* A read began under an exclusive permit, and noted the size. While it was at the servers, the permit was recalled and another node truncated the file.
The servers rightly returned nothing, and the client padded that with zeros up to the noted size. A read that would be padded now starts again without the buffer if the permit
or the lease has ended meanwhile: `a_read_that_outlasts_its_permit_does_not_pad_a_truncated_file_with_zeros`.

## A sound voter was set aside on a disk that was full and failing

*Seed 22098409 at `c5f6033`.* A failed write made the index suspect, and the full disk kept it from being rebuilt. So the old one was used, and when one more write
failed it was called beyond repair. Now only a damaged row log makes it so: `a_suspect_index_on_a_disk_that_is_full_and_failing_is_not_called_beyond_repair`.

## At 2+1, a write missed a deadline of 2 s after a seat had moved

*Seed 22034130, and bent seeds 22100296 and 22100677, at `c5f6033`.* We first blamed the 2.2 s that a server waits when it starts. The traces show the same wait in
another place: a new member outwaits its predecessor's read leases, while `status` says that all is well. It refused writes as not ready, and with one parity no write can go around it.
It now says that it waits for a lease, which already gives a write 2.2 s more: `a_write_that_waits_for_the_leases_of_a_moved_seat_outlasts_a_short_deadline`.
Reading that code showed that a store which was opened again after a disk error forgot this wait. That is fixed too, but has no test.

## fsck called overwritten bytes lost

The audit saw four problems once, and did not keep them. In the simulator, `fsck` beside a writer who keeps rewriting one range reported it lost at once: at each of three looks
the record was reclaimed between the lookup and the fetch. A record is now lost only if a lookup after the fetch still finds it live:
`fsck_finds_no_problem_in_files_that_are_overwritten_truncated_and_deleted_meanwhile`. We cannot tell whether this is what the audit saw.

## A slow read could miss a write that was dropped under an unseen cover

*Found by `testing/model/check walks-succession-2+2`, and not seen outside the model.* It needs no loss. At 2+2:

1. A write v1 has returned. Nobody has marked it, and a new epoch has begun.
2. A reader hears B and D, who hold v1.
3. A write v2 covers v1. B and D mark v2, and reclaim v1.
4. The settler polls for v1. The chunk is so crowded that the bounded scans of B and D miss v2's mark, so they say that they lack v1. A and C drop it.
5. The reader hears A and C, who have v2 unmarked. Both records now look absent, so it returns what was there before v1.

The chunk did not even have to be crowded: the records of a poll shared one budget, which left a full page four rows each. The model had the short scan in every configuration,
but no exhaustive one combined two writers, a slow reader and a new epoch at 2+2. `slow-read-2+2` and `without-poll-sees-cover` now do, and `--quick` runs both.

A member now says what it has of a record only in a step in which it sees a byte of it uncovered. Otherwise it abstains, and the record waits (`store/src/shard/votes.rs`).

| Option | Why not |
|---|---|
| Only abstain | A record under more marks than one scan reads would never be decided. So a member remembers how far it is covered, and goes on from there. |
| A scan for each record | A pile of unmarked records would cost its square. So one page of a chunk serves all its polled records. |
| Let the background pass tell | It reads a chunk in many steps, and can miss a cover that is replaced meanwhile. That is harmless only for reclaiming. |
| Refuse to drop a record beneath an unmarked one | A steady writer could keep a lock waiting. |

The price is that a poll may read one lookup's worth of records in a step, where it read 4,096.
Pinned by `a_member_does_not_say_that_it_lacks_a_record_that_it_reclaimed_under_many_pages_of_marks` and `a_member_does_not_say_that_it_lacks_a_reclaimed_record_in_a_poll_of_many_chunks`.

## A failed leader could name a successor that lacked the last entry

*Found when an unrelated change shifted the draws of `a_leader_whose_vault_fails_names_a_successor_so_that_no_call_waits_for_an_election`.* It cost an election, and no data.
The leader asks each voter where its log ends, and a voter read that from its tables while the leader's last append was still in Raft's queue. The answer now waits behind that queue.
The scenario failed in 6 of 60 seeds before, and in none after.

## The simulator judged a write-only descriptor as a reader's

*Seed 25211905 at `cc87a32`,* reported as a stale read of a buffered file. A worker's open for reading had failed, so it kept its write-only descriptor, but was already labelled a reader.
The label now comes from the open that succeeded. The seed replays with the same calls, and passes.

## A voter that is taken in again could depose the leader

*Seed 25040515 at `cc87a32`. Since fixed, as [M11](bugs/M11-returning-voter-deposes-the-leader.md). No answer was wrong.* Two voters stood in the same term, and the loser's disk hung. It lost its seat, but kept its vote for itself. When it was
taken in again, that vote outranked the leader's, because openraft orders votes by term and then by id. The election that followed outlasted a truncate's deadline of 2 s.
