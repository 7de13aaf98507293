# A compaction and a failed write beneath it

**The problem.** A compaction reads what lies below its floor and writes it again at the floor. If a failed write below the
floor becomes complete after that read, readers see it, and then the compaction hides it. Members refuse such a write from its
writer, but a settler could still fill it in from a holder that the compaction never asked. The model showed this in 12 steps.

**What does not work.** These were reasoned through, and not built.

- *Refuse every fill below a floor.* A compaction that gives up leaves its floor, and a write that had returned may need a fill under it.
- *Fill below a floor only after hearing everyone.* One restart turns a lacker into an inheritor, and the write is filled in anyway.
- *Seal the floor in a second phase.* A seal that reaches some members and a fill that reaches others need a judge. The
  compaction's record already is such a seal, and the settler its judge.

**What was built.** The compaction's record needs all n members, so it is enough that no member counts toward both. Each
rule has a switch in [the model](../testing/model/README.md). Three came from counter-examples to my first version.

1. Dropping the unmarked records under a compaction lost a write that had returned, if only its holders had its mark. So a
   compaction goes on only if every member has every mark.
2. With two blank members at 1+2, the settler filled in both rivals in one epoch. So a compaction is filled in only once all n know it.
3. Two blank members at 1+2 complete a write by themselves, having forgotten the floor. So where m > k they take none. No write needs
   them: a witness set that counts a blank member also lets the others catch up.

S5 used to forbid any late record once the compaction had *read*. The late record may now win, so S5 forbids that both be complete.
That alone says too little, since a compaction that never completes can still sweep away a record that was read. With `floorOnAll` or
`floorSettled` removed, the new S5 holds. So S6 was added, which asks of readers what the promise does, and fails in 10 and 12 steps.
My first S6 was that every read finds the highest complete record. That is false, and need not be true: k + 1 members can hold a record
in an epoch that can serve no read yet.

**The cost.** 600 simulator seeds made 2,721 compactions, against 2,746 before. Eight of them filled in a record under a floor.

## The rules

A chunk that wastes room gets a version **floor** on every member. They store no lower write, which goes
  round again. If every member has marked all that lies below the floor, that is rewritten as one record at the floor.
  Readers pass over the record until every member has it. It is dropped if some member cannot have had it, and filled in only if
  all know it or m is 1. A failed write can still turn up beneath it, from a former or an old disk. Each member then takes
  whichever of the two it meets first and refuses the other, so at most one becomes complete. Taking the write raises the floor. If k <= m, where one old disk could tip the count, the compaction is then never filled in.
  An append that began before a truncate could not be stored beneath a new floor. So a chunk that is not crowded waits until a heartbeat's reply shows that such appends have ended (`store/src/appends.rs`).
A steady writer always has an unmarked record, so the writers of a [bloated chunk](bugs/RE1-small-file-fills-the-cluster.md) are made to wait.
