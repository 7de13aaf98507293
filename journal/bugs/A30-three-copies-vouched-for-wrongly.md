# A30. With three copies, a disk can be vouched for wrongly

Status: fixed. Pledges and keepers are deleted, so nobody vouches for a disk, and new clusters do not get 1+2. The last section says how. The others describe the mechanism that was removed.

## How it showed

Both cases came with the fix of [A12](A12-three-copies-wait-after-one-loss.md). Before it, the group waited in each. They were staged in the simulator.

1. **A copy.** Two members and a client were cut off, and a copy of the first member's directory was started outside. Its keepers vouched for it, and with the third member it took a write. The client behind the partition went on reading the old bytes.
2. **Two old disks.** A write reached the first and third members. Of the first's keepers, only the third member and one other server were told. That server and the first then went back in time, and the third fell silent. The other keepers vouched for the old disk, and reads gave the old bytes.

## Cause

A read quorum is two members, so the original and a silent member are one, while the copy and the third are a witness set. And a proof hears all keepers but one, which may leave just one that was told.

## Fix

**A copy at another address.** The service raises the floor of a server that registers at another address, so that disk is not intact.

**A copy at the same address.** Those outside the partition see just a restart beside a loss, and must go on. So it is the original that stops. A keeper that has answered the copy refuses the original, which is left
with one keeper at most. A member now serves a read only if the service or two keepers have answered it within 5 s, and a proof is used only after that time and a read lease's term. Like read leases, this needs clocks that
run within a tenth of the same rate. The member counts by the clock that runs on in a suspend. A leader shows that it still leads before it answers a server with keepers, since one that was cut off went on answering for 2 s.
Writes need no clock, since the original cannot pledge them. Nor can it change its keepers, because it now does so only if the service knows of no later run.

**Two old disks.** A proof must hear a keeper that was told and has not forgotten, whichever one keeper has an old disk.

- A pledge waits for all keepers but one, and a server has four wherever there are four other servers. Of any three that answer, two were told.
  The fourth comes from the server's own failure domain if there are too few others, so that one domain's outage does not take two.
- With three keepers, a write must return when only two were told (P17), and one of those may be the silent member. So two answers are enough only if both keepers are **sure**: each has kept running since it stored a position
  that an earlier run had reached. A position that a run has merely found on its disk does not do, as the model showed.
  Nor is a keeper sure if a copy of it has run meanwhile and taken its pledges, which gave old bytes when it was staged. So it forgets what it was sure of when the service tells it of a copy, and is sure only within 5 s of word from the service.

So four servers now wait for an operator if one is lost while two others restart together. The servers that answer then have the same disks and messages as in case 2, so the choice was between that wait and old bytes.
The wait was chosen, because four voters already need an operator in that case. One loss beside one restart needs none, and with five servers nor does a loss in a power cut.

Another way was built and dropped: with three keepers, the member had the service raise its floor 2 s after a keeper had missed a pledge. In the model that left just the writes of those last seconds exposed, but it closed nothing.

## What is left

Old disks on a member and two of its four keepers, beside a silent member, if the remaining keeper missed the pledge. The servers that answer cannot tell that from a power cut that has destroyed one server, where
P11 demands that they go on. More keepers would only raise the number of old disks that it takes. Two old disks can lose a write at 1+2 in any case, if they are the two that had it.

Two rules rest on a clock, and both only narrow cases that were wrong at any time before: when an original stops serving reads, and when a keeper stops being sure. A virtual machine that is frozen with all its clocks
wakes with up to 5 s of either left. It takes a copy of that server, which has run during the freeze, and for reads also a partition that leaves the original with a second member and a client.
To a frozen original, no time has passed, so it could only find out by asking in every read.

## An attempt at the frozen original, which was not kept

**No fix can spare healthy reads.** A healthy read hears two members. If those are the frozen original and the member that was frozen with it, they and the reader have the same messages and clock readings as when all is well.
So every read must hear somebody else: the third member, the keepers or the service. Read leases do not make the case hopeless, because a reader that does not trust its clocks asks two members for the time in each read.

**What was built.** It took about 100 lines in `store`, and changed no message. A server with keepers numbered each lookup and measure at 1+2, and each `ReadClock`, and repeated its pledge at once. It answered when two keepers had taken a pledge
that was sent after the request came, or when the service had answered such a heartbeat, and refused after 3 s. The timer stayed, for the renewal of watches and to refuse at once.

**What was seen**, all in the simulator:

- The scene of the expected failure gave no old bytes, in four seeds each with four and five servers. Nor did twelve seeds in which the reader had read ahead and was frozen too, but that scene was not run without the change.
- 150 drawn seeds at 1+2 passed. So did the tests of read leases, and the other tests of copies and old keepers.
- **`three_copies_go_on_long_after_the_service_and_a_member_are_down` failed** in seed 0: a read did not return within 5 s. That is the promise that reads go on with the service and one server down, so the change was dropped.
  The cause was not found. It may be a flaw of this build and not of the idea, so the attempt does not show that no fix is possible.
- Most of the simulator's other tests were not run. The path through the heartbeat has no test of its own, since the scene that was written for it cut the voters in half by mistake.

**What it would cost**, by reading: each read at 1+2 waits for a round trip or two between servers, and for the commits that two keepers have under way. A member that reaches fewer than two keepers takes up to 2 s for each read.
It does nothing for a keeper that is frozen while it is sure.

## Test

In `sim/src/scenarios/removals.rs`: `a_copy_does_not_pass_for_intact_…`, `an_original_serves_no_old_bytes_…`, `two_old_disks_beside_a_silent_member_…` and `four_servers_go_on_…`. `a_leader_that_is_cut_off_…` and `a_keeper_is_not_sure_…` failed before their rules were added.
`three_copies_go_on_long_after_…` stops the service and a server. The two `known_bug_a30_…` show what is left. `meta/src/cluster/tests/keepers.rs` checks the choice among failure domains.
The model has `pledges-old-keeper*`, `pledges-two-old-keepers`, `pledges-without-sure-keepers` and `long-without-own-run`. No test stages an original that changes its keepers just after its copy has registered.

## Cost

All of it falls on groups with three copies.

- A server that comes back at another address beside a lost member waits for an operator, as it did before A12's fix. So do four servers in the case above.
- After a restart beside a loss, calls wait 7.7 s for the proof, and not 2 s.
- A write waits for the third of four keepers, and not the second. Two keepers that are down, and not three, hold it up for 2 s, or until the service is back. The member then has no keepers until enough answer, which widens A12.
- A server that is alone in its failure domain, with only three other domains, has two keepers in one of them if that has several servers. That domain's outage then counts as two keepers that are down.
- Each heartbeat of a server with keepers has the leader ask a majority of the voters, or share another request's question.
- A member that reaches neither the service nor two keepers serves no reads.
- The answers to `Pledge` and `RaiseFloor` have changed.

## Deleting the mechanism

Every remaining case came from letting two members go on without the third after a restart. Two ways were open.

| way | verdict |
|---|---|
| Keep 1+2, and have every read hear two keepers | A round trip between servers in each read, for a code that holds a third of its disks. |
| Give four domains 2+2, and let groups at 1+2 wait where the general rules cannot decide | Chosen. 2+2 survives as many losses, holds half, and needs no rule of its own. The price is that four servers have no spare. |

Six domains now get 3+2, which leaves the same one spare that five have. The command line refuses 1+2. The service still accepts it, because it has to grow such clusters, and so that the simulator can make them.

The read quorum at 1+2 stays at two. Three would be the general m + 1, but it is every member, so one slow server would stop all reads of existing files. Two is safe without keepers: a copy that has
restarted and one member that has caught up are no witness set, so they cannot complete a write while the original and the third member serve reads.

The two expected failures are now `a_frozen_original_serves_no_old_bytes_beside_its_copy` and `three_old_disks_beside_a_silent_member_give_no_old_bytes`. The scenes in which three copies went on unaided after a loss
beside a restart run at 2+2. At 1+2 that wait is [A12](A12-three-copies-wait-after-one-loss.md) again.
