# A seat that changes hands is no loss

*The timer described here lost a write, and [has been removed](lost-servers.md).*

**The problem.** 43 of 100,000 seeds gave a wrong answer, each after a disk went back in time while another seat of its group
changed hands. The model, once it let the two overlap, showed it in six steps (`without-waiting`). A write is on A and C. C is
replaced by D, and A goes back. B, A and the blank D are a witness set, and none of them knows the write.

**The cause** is in the definition. A blank member knows nothing, so "m + 1, at most one blank" really says "m, given that the one
loss is accounted for, so that no disk is old". That is right for a wiped disk. A replacement whose former lives accounts for nothing.

**The rule.** A replacement's blank word, on its standing or on one record, counts for nothing while its formers may yet answer.
It need not wait for them if the others suffice: m caught up, or m + 1 in any state. So one dead server costs nothing when the
rest are caught up, nor, with k of 2 or more, when they have all restarted, but for records that were being written.

| Option | Why not |
|---|---|
| No short grace while the survivors are only joining | A drain has no grace, and a disk can go back after the seat has changed hands. |
| Always read the former's book before catching up | A dead former would hold up every rebuild. |
| Read it whenever the former returns | The stale read has been served by then. |
| Never count a replacement as blank | At 1+2, one dead server and one restart would stop the group for good. |
| The service writes a former off, in the group's description | It works, but takes a new field and an epoch, and misses a former that is up with a rotten fragment. |

**Why a timer.** At 1+2, "C is dead and A has restarted" looks exactly like "C is out of reach and A's disk is old". The first must
end unaided and the second must wait, so only time can tell them apart. It is a minute, the default grace, and does not shrink
with the grace. The successor keeps it, from the last page that a former gave it. A restart starts it again.

**The timer also ran against a former that had answered.** A successor asks nothing more once it has read the book, so a minute later it
counted as blank for the unmarked records in it, with the former up. If the rest of the group had been away for that minute, and one came
back with an old disk, an acknowledged write was dropped. Found by reading, and then staged. The first mend started the minute again whenever
such a successor heard too few members for a read. That left a hole: with the others in touch and only a third holder silent, it ran out all the same.
`an_old_disk_loses_no_write_though_a_third_member_is_long_silent_while_a_seat_changes_hands` stages that, and the model, once its wait could
run out, shows it in eight steps (`without-entrusting`).

**So the successor copies the unmarked fragments.** The timer then bears only on what the formers cannot supply, which is a real loss, and
the clause on hearing too few members is gone. For a copied record the successor is what its former was: a source, and no witness.

| Option | Why not |
|---|---|
| Wait for as long as the former holds the record | With a dead member whose only spare is the former, the record keeps the former, and the former keeps the record undecided. Tried: three staged tests never heal, `a_former_can_follow_a_lost_member_though_it_alone_holds_a_record` among them. |
| The service ends the wait in that corner | It takes a new field, and counts a member as lost before anyone has its seat. |
| Undo the move | The successor has taken writes, so it would be a former in its turn. |
| Copy, and count as a holder | The seat may already have helped to rule the record out, which is then dropped and complete at once (`without-entrusted-apart`, 14 steps). |
| Copy, and let the wait run out as before | The same lost write (`without-entrusted-waiting`). |

A compaction is the exception. It needs all n, so one that a successor and a restarted member both lack could be neither filled in nor dropped,
for ever. There the minute still ends, but a blank word now counts against a compaction only when all n have answered and none is waiting. No
member then has a mark, so none has reclaimed what lies beneath. What is left to time is a mark that is on its way for a whole minute.

**The check.** With the simulator's plans bent toward old disks, drains, partitions and short graces, 10 of 1,500 seeds gave a wrong
answer with no wait, and none of 4,000 failed with it. With the copying, none failed of 3,000 plain seeds (55 copied a fragment) or 3,000 bent ones (103).

**The price.** Where a dead server meets a restart, calls that need the replacement's word wait a minute longer than they did.

**A side effect, found by the model.** A compaction's record that a restarted member and a blank one lacked had been absent. With
the blank one waiting it could be filled in instead, over a failed write that those two had completed (`without-waiting-fills-not`).
It is now left alone until the wait ends. Readers pass over it meanwhile.

**A wrong guess.** Seed 1184 looked like a fault in the rule for letting a former go. That rule was right; the successor never got
round to the records that it was kept for (see [bugs.md](bugs.md)).
