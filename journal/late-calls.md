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

With the review's scripts on 12 servers, the next holder had the lock 0.3 s after the write began, and 0.2 s after the
kill in a truncate. The file stayed as it was in nine runs of nine. An unlock after calls that succeeded sends what it
did before. A write under no lock now takes the session's mutex once for each call, where it did for each attempt.

## The price, and what is left

- **With k = 1, m + 1 members are all of them.** A lock whose holder died with its mount, or in a write, waits while a
  member is down. On four servers at 1+2 it still waited after 35 s, and passed 0.1 s after the server was started again.
  Waiting for a witness set only would be live, but the absent server may have the one copy that a settler needs. Being both
  safe and live takes the first option above, which is a new rule for the model.
- A dropped record can come back on a member's **old disk**. If that makes k copies again, and a lacker is silent when the
  settler polls, it is filled in. We have not seen this.
- A lapse settles all of a client's locked files before any of its locks passes on. A record that two losses have
  stranded holds them up until its range is overwritten, or its file is truncated.

## Wrong guesses

- That a leaving lock could keep its owner's id. The kernel derives that id from an address, which the next process may be given.
- That an append could count as running while it waits for its turn. The append before it would then wait for it.
