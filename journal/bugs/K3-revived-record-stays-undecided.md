# K3. A revived record may stay undecided for ever

Status: fixed. The case of two old disks, under "What was left", is closed by [floors](../old-disks.md), after the two attempts below had failed.

## How it showed

In the model only: `lock-move-1+2` failed S4, and was run without it. A lock holder's late write reaches only a former. The former's successor restarts, reads its book, and copies the fragment.
The settler gives the record to one member just before the group learns that the epoch is settled. With every member up, the record is then neither filled in nor dropped.

## Cause

A record of a settled epoch is dropped if all n members vouch that they have no mark on it. A member that is entrusted with a record never counts as lacking it, and so was taken not to vouch either.

## Fix

The first fix let such a member vouch as a blank one, once it had read its formers' books. Two of them were then two blank members, and one whose former had been let go did not vouch at all.

The doubt came from copying a fragment apart from its mark. Now a former hands over both in one answer, and only once it has left its seat. If it has the mark, its successor marks the record.
So an entrusted member has a fragment that a holder left unmarked for good, and it vouches just as that holder would have. Nothing more is kept on disk, and it does not matter when the former is let go.

The wait of 61 s in an early audit left no logs, and was not looked into.

## What was left

At 2+2, a killed holder's record is on A and B. A is cut off, and B, C and D settle its epoch, so the lock passes on. B and C then go back in time, and D falls silent. A, B and C are a witness set in which
two hold the record and none knows that it is settled, so they fill it in. The bytes change under the lock's next holder, which breaks P14 and P50.

Those three look just as they do after two restarts beside a lost member, when the write may have returned and must be filled in. So no rule of the members alone can tell.
It takes a code with k <= m + 1, such as 1+2, 2+2, 3+2 or 5+4, because the other k - 1 members that were told must all be silent.

## What was tried

**The service keeps the settled epochs too.** A fence committed them before it told the group, the last 1,024 files for each group, and a member got them when it registered. That ends the scene above, but loses a write that had returned.
Let the record be on A, B and C, with its mark on B and C alone. D has heard nothing from its peers, and so counts as settled. After B and C go back, the service's word stops the fill, and when D returns nobody has a mark, so the record is dropped.
The simulator showed a stale read under the next holder, where the present code fills the write in. The service knows that the epoch was decided, but not which way.

**A fence also waits until three members have read the marks of m + 1 settled ones.** Both scenes then passed, and so did the simulator's other staged tests. But a lock then waits while members cannot follow one another, and
`a_client_that_dies_with_very_many_locks_does_not_eat_the_reserve` no longer passed. It failed with the first attempt too, and with the second it did not finish one seed in 200 s, while the present code finished all three.
We did not trace that further, and did not model the rule.

Neither was kept. Nor would either close the bug: the service must bound what it keeps, and forgets it in a restore, while a disk can come back from any time.

## Test

`testing/model/check 'lock-move|two-moves-[12]|vouching|copied-mark'`. A search from the very beginning with two moves did not finish, and 200,000 random walks from there did not reach the bug. So the new configurations
are random walks that begin once the lock has passed on. They fail S4 with the first fix, and S1 if the mark is not handed over. None of them needs the rule that the former has left.

In `store/src/workers/decide.rs`, `a_revived_record_is_dropped_…` judge given votes, and `a_formers_mark_comes_…` in `store/src/shard/tests.rs` has what a successor stores. The sequence has not been staged on simulated machines.
`a_dropped_write_stays_dropped_beside_two_old_disks` in `sim/src/scenarios/late_calls.rs` is the case of two old disks, and `a_write_that_returned_is_filled_in_though_two_old_disks_have_lost_its_marks` there is the scene that the first attempt broke.

## Cost

A new request, `HandOver`, and a field in `Polled`. A former must have registered and heard of the epoch before its successor can copy from it.
