# A seat that changes hands is no loss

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
back with an old disk, an acknowledged write was dropped. Found by reading, and then staged. Now the minute starts again whenever such a
successor hears too few members for a read. It cannot simply last while the former answers: with one member dead, and the former the only spare,
the record must become absent. So an old disk, a change of hands and a third member that is silent for a minute can still lose a write
whose marks were never sent.

**The check.** With the simulator's plans bent toward old disks, drains, partitions and short graces, 10 of 1,500 seeds gave a wrong
answer with no wait, and none of 4,000 failed with it.

**The price.** Where a dead server meets a restart, calls that need the replacement's word wait a minute longer than they did.

**A side effect, found by the model.** A compaction's record that a restarted member and a blank one lacked had been absent. With
the blank one waiting it could be filled in instead, over a failed write that those two had completed (`without-waiting-fills-not`).
It is now left alone until the wait ends. Readers pass over it meanwhile.

**A wrong guess.** Seed 1184 looked like a fault in the rule for letting a former go. That rule was right; the successor never got
round to the records that it was kept for (see [bugs.md](bugs.md)).
