# The serving lease

## The problem

`server remove --force` lets a group go on although the members that it gave up have not left their epoch. If they were only cut off, they went on serving ([O21](bugs/O21-forced-out-behind-a-partition.md)),
and after a restore the same command let the old voters serve beside the new ([M6](bugs/M6-old-majority-serves-after-recover.md)). Two pause detectors narrowed the first bug, and both used a clock that stops in a suspend.

O21's entry had a proof that no fix exists. It assumed that an island must serve when it hears nobody else. No promise asks that: in an outage of the service, a server still hears the other servers.

## The rule

`protocol/src/serving.rs` has it, and `testing/model/serving.cc` checks it. Each weakened configuration of the model is an option that was considered:

| option | what goes wrong | configuration that fails |
|---|---|---|
| Count force's half in the present list | Servers join while the leaver is cut off, and it keeps a majority of the list that it holds. | `without-every-list`, with 4 servers |
| Take any leader's answer as a lease | The old voters of a restored cluster renew their servers' leases for ever. Only names were guarded against them. | `without-backing` |
| Let a restored service force with half | The other half is enough for the old side. | `without-turnout` |
| Let a peer vouch whatever list it holds | No list ever ends. | `without-refusal` |

These were rejected by reasoning, and not built:

- **Use the lists that servers already store on disk.** An old disk brings an old list back. A list that is only in memory, and that a new run must get from the service, has no such case.
- **Have the leader count its own backing by its clock.** One metadata node on a virtual machine would then make every server's lease doubtful. Numbered rounds need no clock there, so `meta --trust-clocks` changes nothing for the servers.
  The price is that a lease arrives a heartbeat or two after it was earned, which is why the term is 8 s and not 5.
- **List every server that was never removed.** Deaths that come one at a time would in the end leave no majority, as they once did for names. A server with no seat is listed only while it is up.

A restored service counts only servers whose seats it can vouch for, as it does for names. That refused a removal with three intact servers and two emptied ones of six at 3+3, since no group had a read quorum.
So it is also enough that the silent servers are too few for half of the widest group.

## Frozen clocks

A frozen server wakes with its lease intact. The simulator had hidden that, because its timers ran on in a freeze ([simulator.md](simulator.md#clocks-that-stop)).

An ordinary fence leaves m members in the old epoch, and each forced removal or running copy leaves one more. So a server that does not trust its clock says so, and a reader then hears k members: the most that it can ask for and still do without m.
A lease from peers alone gets the same flag, since peers do not know the group's epoch. That replaced the check by which a member asked its group for company.

k is not enough at 2+2, where three members are a read quorum either way. With the flag alone, three frozen members that were forced out gave old bytes in the simulator. Two ways to close that were weighed:

- Confirm each read with a majority of the servers. That is a call to half of the cluster for each batch of reads, on every virtual machine, to guard a command that is rarely used.
- Refuse the command while that many members may be frozen (`meta/src/cluster/freezes.rs`). This was chosen. It takes more than m silent members, so the group is beyond its code anyway.
  The operator goes on by switching the machines off and adding `--trust-clocks`, or by a salvage.

## Copies

A copy of a server counted toward a fence as soon as it had registered, while its original's lease could last 8 s more. That was staged at 4+2 with the shipped timers: a member is drained, and is cut off at once with two others and a reader.
A copy of one of those starts. A write returned 5 s later, and the reader then got the bytes from before it. A replacement for silence came too late for that even with `--grace 1s`, where the write took 7.1 s.

Now a server that registers with seats counts toward no fence until its original's lease must have ended: as a member, as a former, or for its own seat. It cannot tell a restart from a copy, so every restart pays that, but only a successor that needs its word waits.

At first it waited one term from its own start. That assumed that the original's peers hear of the new list at once. With eleven of eighteen servers cut off from the service, they renewed the original's lease for as long as that lasted.
So the term now begins when the leader says that every earlier list has lapsed, as it does for force.

A copy acknowledges writes at once. One is harmless, because the k other members of a write quorum leave too few for a read. Two are not. So a blank disk that registers at another address first has its original's lease ended, as force would.
That covers every copy that was made file by file.

### Clones

A block-level clone is not blank, and no rule can tell it from its original. Take a cluster, clone every machine, and cut the originals off from the clones and from their own voters.

- The clones are exactly as the cluster would be after a power cut, at the same addresses or at others. Promise 1 says that they serve.
- The originals are exactly as they would be in an outage of the service. Promise 6 says that they serve.

So two sides serve, whatever the protocol. A rule can only choose how many clones that takes. Today one is harmless unless its original makes up a majority with the servers that are silent, and two in one group need their originals to be cut off with m - 1 more members and a reader, within one term.

To count one restarted server fewer was weighed. It would tolerate one more clone. But after a power cut that two of five servers do not survive, no fence would lift and force would be refused, though the code tolerates that loss.

### A frozen original

Waiting out a lease does nothing against an original that is frozen. With m more frozen members it makes m + 1 in the old epoch, which are k at 5+4, 3+2 and 2+1. They gave old bytes in the simulator.
At k ≤ m the copy and the k - 1 others are no witness set, so that side cannot write.

| option | verdict |
|---|---|
| Count one restarted member fewer toward a fence | m dead servers and a restart would wait for an operator. At 2+1 that is one dead server. |
| Have readers hear m + 2 | No read could do without m members. |
| Have readers hear m + 2, or else m + 1 that each renew their lease after the read began | Chosen. It costs one more header on virtual machines, and a call to the other servers only while m members are down or late. |

A reader that counts its own leases by the servers' clocks had the same gap at every code, and now asks m + 2 too. That was not staged.
Force had it too: at 2+2 it let two frozen members go, though a third was a copy whose original made them a quorum. It now counts one original if any member has restarted.

## A blank disk beside the old voters

After a restore, force takes a bare majority, where serving names unaided takes one more. So one of that majority could get an empty or an old disk, register with the old voters, and give them their half. That was staged on twelve servers, and both sides answered.

| option | why not |
|---|---|
| Have force ask for one more | Three servers of four, or four of six, could go on only by a salvage. And two blank disks would still do it. |
| Have every leader count a restarted server only beside half of the others | A cluster that was never restored would stop when one server restarts while two of five are down. |

Instead, a server whose disk is new, or known to have lost commits, shows no stamp, and registers only once half of the witnesses have shown that they follow this leader (`Quorum::HalfOrAll`). That holds for any number of such disks.
If most disks are blank, they register once no witness is silent, so that `server accept` can be reached. Force also counts its majority again after its wait, among the runs that have lasted.

A machine that goes back whole, with its anchor, is not blank. Every machine on the old side is then as it was before the restore, which is the case that [anchors.md](anchors.md) proves nobody can see.

## Salvage

With most servers gone, force now refuses. The first idea was an offline step that gives each survivor a new cluster id. But a storage request names only its server and proves only the key, so an old client could still have mixed the two sides.
A new key separates everything, changes no disk, and needs one committed row (`meta/src/cluster/salvage.rs`). The command makes the key itself, so that an ordinary change of key unlocks nothing.

## Cost

An ordinary call pays two clock reads and one more boxed future. A healthy leader asks its voters to confirm it about once a second, and each registration costs two more commits. None of this was timed.
A forced removal takes about 10 s. Data waits while half of the servers and the service are down together, or more than half of the servers.
