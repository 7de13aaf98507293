# A lock passes on only after the calls made under it

## The problem

An outside review held up a lock holder's last packets, killed the holder, and let the packets go once the next holder
had written and synced. A truncate then emptied the file, and a plain write replaced the new data if the dead holder's
clock was ahead: three times of three. The mount drops a killed caller's call after 250 ms, and the lock went with the
process. Only a lapsed lease was fenced, and only a truncate that had reached the leader was waited for.

Reading the code showed four more ways in. A call that returned an error is as much in doubt as a dropped one. A
process may write through a descriptor that it did not lock (`flock f dd of=f`), also straight to the servers. A client
that shut down gave its locks back with no fence. And a fence alone is too little: a record on k members is absent to a
reader that hears both lackers, and is then filled in by a settler that hears only one. Staged in the simulator with the
wait for settlement taken out, that changed the file under the next holder in 12 seeds of 12.

## Options

These were weighed on paper. Only the chosen ones were built.

| Question | Options | Chosen, and why |
|---|---|---|
| A killed caller's write | Let it finish, or drop it and fence | Drop and fence. A failed call needs the fence anyway, so there is one path. The lock also passes while the dead holder's own network is still stuck. It costs a new epoch in the groups that the call had reached. |
| Which calls are under a lock | Those of the locking descriptor, of its owner, in its range, or all on the file from this client | All. Locks are advisory: SQLite locks bytes that it never writes, and `flock(1)` writes in a child. An unlock may therefore wait for a neighbour's write that is under way. |
| A truncate in doubt | Retry it until it has an outcome, or cancel it | Cancel. A retry would make certain a call that had failed. The request names a hold, and closing a hold already refuses an open that comes late, so the state machine needed no new table. The leader's list of uncommitted truncates could go. |
| When records are settled | Members remember that old records are dead, or the leader waits until m + 1 members have none unmarked | Wait. It is only a question to the members, so the record protocol and its model are unchanged. |

## What we saw

In a staged run on 12 servers, the next holder had the lock 0.3 s after the write began, and 0.2 s after the
kill in a truncate. The file stayed as it was in nine runs of nine. An unlock after calls that succeeded sends what it
did before. A write under no lock now takes the session's mutex once for each call, where it did for each attempt.

## The price, and what is left

- **With k = 1, m + 1 members are all of them.** A lock whose holder died with its mount, or in a write, waits while a
  member is down. On four servers at 1+2 it still waited after 35 s, and passed 0.1 s after the server was started again.
  Waiting for a witness set only would be live, but the absent server may have the one copy that a settler needs. Being both
  safe and live takes the first option above, which is a new rule for the model.
- A lapse settles all of a client's locked files before any of its locks passes on. So a write in doubt
  [holds them all up](lost-servers.md).

## A dropped record that comes back

The wait alone was too little. At 2+2, a record is on A and D. While D is cut off, A drops it and the lock passes on. Then A's disk
goes back in time, D returns and C is silent. Two fragments exist and only B is heard to lack the record, so the settler filled it in.
The model finds this (`without-settled-fact-*`), and so does the simulator at 1+2, 2+2, 4+2 and 8+2 (`FillSettledEpoch`).

| Option | Why not, or why |
|---|---|
| Wait for m + 2 members | No other code is needed if k is 3 or more. But at 2+2 one dead server would hold up a lock, and at 1+2 there are only three. |
| A member refuses fills once it has answered "settled" | Its answer says only that it does not know the record. With one server dead, a record on k others could then be neither filled in nor dropped. |
| A tombstone for each dropped record | A drop is not final, since a later settler may fill in. Making it final takes a round of consensus for each record. |
| A settled epoch in the group's descriptor | It covers all files, so one user's stranded record would hold up everybody's locks. |
| **A fact for each file, stored after the wait** | Chosen. Facts already reach every witness set and every replacement. One that is stored only in part forbids nothing that is needed. |

So the service waits, announces `Fact::Settled(epoch)`, and waits again, in case a disk went back in between. A settler fills in only
if a witness set has answered and none of them knows that fact. It drops such a record if it is absent, or if all n members answer and
none has a mark: a complete record had two. The model fails without any one of these four rules. The price is two more round trips and a
sync for a lock whose holder left a write in doubt.

The model then found a second way in, with no old disk. A successor that had caught up and answered "settled" could still read its former's
book, learn of the record there, and have it filled in from the former. Such a member now takes no unmarked header that is new to it.

While the silent member is away, reads of a revived record's range wait. One corner remains, and costs no wrong answer: if a holder's seat
also changes hands in that time, and a lacker restarts, the record may stay undecided until its range is overwritten or truncated ([K3](bugs/K3-revived-record-stays-undecided.md) has since narrowed that).
A second old disk before the record has been dropped again is two unhealed losses, and can make it complete.

## Wrong guesses

- That a leaving lock could keep its owner's id. The kernel derives that id from an address, which the next process may be given.
- That an append could count as running while it waits for its turn. The append before it would then wait for it.

## The rules

| change in doubt | what makes it harmless |
|---|---|
| write, fallocate | Its groups get new epochs, and m + 1 members of each have no unmarked record of the file from earlier ones, and then free what they have staged of it. Each group then stores their marks, unless every member has heard of them, and the fact that those epochs are **settled** for the file (`client/src/data/settlement.rs`). The service raises the floors of the members that know it. No settler fills in such a record, even if an old disk brings it back. A member that is caught up and has none notes that, and inherits none after a restart, so it still counts against them. All this is done twice, since a member may have extended the file over a write in doubt during the first round. |
| truncate | It names a hold, which the client closes. If it was committed first, the next grant waits until its cut is complete. |
