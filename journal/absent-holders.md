# A server that is down keeps its seats

**The problem.** A reboot that outlasted the grace of 60 s cost work for every record that the server held: 13 to 28 CPU-hours at 24 TB. Its successors read all their peers' logs, and so did it when it [took its seats back](reboots.md).
With spare seats there was a second cost. Four down in one group of 28 cut the grace to 10 s, and with eight of 64 dead the rebuild then made a checkpoint take 3.9 times its limit.

## Options

| option | why not, or why |
|---|---|
| The returning server adopts its earlier shard, with its cursors | Its marks are still true, so this is sound for the server itself. But its peers have by then read the successor's log under the same seat, and would skip the end of the old one. Cursors would have to go by occupant. And the successors' work, which is most of the cost, would remain. |
| Only a longer grace | Old records would lack a fragment for all that time. |
| **It is not replaced. Free seats heal in its place, and a return is a restart** | No quorum rule changes. It needs spare seats, so dense codes are as they were. |

So there are three graces (`meta/cluster/graces.rs`). After the short one, free seats heal the records that are down to k holders. After the usual one they heal all. After the long one, 15 minutes, the server is replaced.
Narrow records, first chunks and compactions are bound to their seats, and so the long grace holds only while those seats lack few members.

## Who heals

A free seat notes a record's holders in its log when it is excused. Once the leader declares a member absent, the seat reads its log backwards, and wants again the records whose turn it is.
The salt orders the free seats for each record. If all eight wanted it, each would poll 28 members, and the earliest would heal everything.

This only adds to what is wanted, so it cannot break the model's S11, and it is not modelled. A record that it misses is counted by the absent server when that returns, or by its successor.

**A wrong step.** A seat that stood in for a replaced holder is not among the noted holders. To cover that, two seats were called up wherever a holder had been replaced. They read their logs at different speeds, so each polled
before the other wanted the record, and both healed: about half of a test's records ended with a fragment too many. Now the successor itself volunteers, which also brings the fragment back to a first seat.

## No polls on a return

A seat used to be excused on a peer's word only in the record's own epoch, and every restart begins a new one. So a server that returned polled the group for each record that had gone around it.
The reason for the rule was that a holder may have lost its disk. But that takes a restart, which the group's descriptor shows. So the word now holds in any epoch, for the holders that have not restarted since.
The model passes with that rule, also for a member whose descriptor is stale, and fails without it (`spares-without-unbroken`). The sabotage is `TrustRestartedHolder`.

A successor still polls for the records of which its former was a holder, and for all that are older than its peers' last restarts.

**An old bug,** which seed 10 at 6+2+3 found: a staged fragment that reached a seat after it was excused was never freed, and so its group's formers were never let go.

## What was measured

@MEASURED@

## What is left

- A return after the long grace, or in a dense code, still costs work for every record.
- Fragments that were healed for a server that then returns stay until their records go. Reads of a record that a spare seat has taken over need decoding for good.
- A compaction needs every member, so a group makes none while one is absent.
- If a record's first holder dies before it has announced the record, the free seats hear of that only when the holder returns or is replaced.
- `server remove` needs k + S members that want nothing, so it is refused while free seats are healing.
- The simulator's long grace is 1.5 times its grace, so that its storms reach both.
