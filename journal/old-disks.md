# Noticing any number of old disks

## The problem

The quorum rules allow for one disk that has gone back in time. With two, a witness set can consist of members that all lack a write, and the reader gets old bytes with no error.
`two_old_disks_hide_no_write` shows that at 8+2 with the rule switched off. [K3](bugs/K3-revived-record-stays-undecided.md) is the same cause under a lock.
No rule of the members alone can help, because they look exactly as they do after restarts. Somebody else must remember how far each disk had got.

## What was chosen

The service keeps one number for each server, its floor. A disk that registers below it is blank. The rules are [below](#the-rules).

| question | options | choice |
|---|---|---|
| What is counted | The engine's batch number; steps that promise something; every commit that changes a shard | The last. A batch number also moves before registration, as when a stamp is stored, so a disk could pass its floor unjudged. "Promises" needed a flag in seven handlers, and left out healing, on which a removal relies. |
| When the row is written | In each step; by a background commit; once in each batch | Once in each batch. It needs no sync of its own, and a busy server writes it far less often than it takes steps. |
| What is reported | The latest position; the latest on disk | On disk. With the other, a power cut makes sound disks old: the sabotage `ReportPositionEarly` shows it, and every storm without a lost disk checks it. |
| Whether a commit of floors counts in the service's stamp | Yes, like every command; no | No. Every server would otherwise store a new stamp each second, and a backup would be due, for as long as anybody wrote. |
| A fence beside a voter that is short of room | Wait for room; skip the floors; commit | Commit. The fence commits epochs anyway, and it adds at most one entry to each. Heartbeats' floors do wait. |

A fence must also check, after its commit, that none of the members has registered since it answered. Otherwise one could come back on an old disk between the answer and the commit, and be compared with the earlier floor.

## Marks

Floors alone lose a write. A member can store that an epoch is settled without the marks that made it so. If the two members with the mark then go back, nobody has it, and the record is dropped as never complete.
`SettleWithoutMarks` shows that as a stale read. So before the fact is announced, k + 1 members store each mark that some peer has not read from a settled member's log.

The marks are found among the file's records, a page at a time. The log was the other choice, but beside a silent peer most of its unread part is of other files. A separate index would have cost each write a row.
A fence therefore reads the file's rows once on each member, unless every peer has read the whole log, and marks of epochs that an earlier fence settled are not sent again.

We considered having a blank member's unmarked fragments count only as sources, as the first model did. That needs a new state for each record, and by reading it leaves K3's own scene undecided for good.
The model now counts them as held, like the code, and lets an old disk bring back only records that it once had. S7 holds there in 80,000 walks with three old disks, and S1 and S6 in all 150,561 states of `anchors-lazy-2+2`.

## The way out

Too many blank members are no witness set, so the group waits. `server accept` does not simply make them trusted, for a silent member may still have the write. It is refused until every seat has answered or is vacant,
and lets a member catch up only from all of them. All that the group holds then becomes suspect, as after a forced removal, because a write that every holder has lost leaves no trace. The acceptance is stored by group with an epoch, so it does not cover a disk that goes back later.

## What is left, and why no system can close it

Two disks that both lose a write within the time that the service takes to hear of it, about two seconds. Then only they and the writer ever knew how far they had got, and the cluster is in a state that it could also be in had the
write never reached them. To tell a third party first is one more round for each write, so [only `fsync` does](synced-evidence.md). The window is longer while the service is down, unreachable or short of room, because writes must go on then, and a restore takes floors back to its backup.

## Wrong guesses

- The scene for `FenceWithoutFloors` was not caught at first. A fence's second epoch brings fresh heartbeats, and a registration commits those, so the floors nearly always rose without the fence's help.
  It takes a leader that dies within the same second. With a random phase, 3 of 12 seeds catch it.
- Two older sabotages, `TrustOldDisk` and `WaitForNoFormer`, were no longer caught, because their old disk was now recognised. Their scene keeps that server from the service while it writes.
- The same held for every older scene with one old disk: it was now recognised, so the quorum rules went untested. `passes` therefore runs such a seed a second time with floors ignored.
- Four scenes in `doubts.rs` expected a write in doubt to be ruled out after a forced removal beside an old disk. That was the loss with no error itself. With the disk recognised, the bytes now fail until they are rewritten,
  which a new test demands, and the four keep their demands with the disk unnoticed.
- Random walks of the model did not find the lost write without marks, in 200,000 tries.

## The rules

- A disk's **position** rises in each commit that changes a shard. Heartbeats carry the highest that is on disk.
- Once a second the leader commits those that have risen, in one entry, as the servers' **floors**. It commits nothing if none has, or while a voter is short of room. No write waits for this.
- A server that registers below its floor is blank in every seat. A witness set has one blank member at most, so more old disks give a wait and no old bytes.
- If every member has answered and they are no witness set, `status` names the blank ones. After `server accept` the group has a suspicion, and a member catches up once it has heard the whole group (`meta/src/cluster/old_disks.rs`).
