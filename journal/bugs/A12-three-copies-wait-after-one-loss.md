# A12. With three copies, one loss beside restarts stops its groups until an operator acts

Status: open, for files that were written at 1+2. No new cluster gets that code, and `stripeline migrate` moves files off it. The fix below was [removed](A30-three-copies-vouched-for-wrongly.md#deleting-the-mechanism)
because it could give old bytes, so any restart beside a loss waits again. `three_copies_stay_whole_…` in `sim/src/scenarios/removals.rs` tests the way out.

## How it showed

At 1+2 the power failed, and one server came back empty. Every call to its groups then failed at the deadline, though both other members had every byte and no write was under way (P1, P11).
Health did not return until `server remove --force` (P21). At `f579b4d` the empty directory ended the wait, which was [O1](O1-empty-directory-beside-an-old-disk.md).

## Cause

A write returns on two copies. If one of those is on a disk that is merely unmounted, and the other disk has gone back in time, the two members that answer know nothing of it. They look exactly as
they do after a power cut that has destroyed the third. So no rule of the readers can serve here and still keep O1 fixed. With two or more data fragments, somebody would know of the write.
1+2 is the only code with one.

## Fix

The two cases differ only on the silent disk and on the one that went back. So before a write returns without its third copy, some other machine must know of it.

| who else knows | verdict |
|---|---|
| The third member: the write waits for it. | One slow or dead server stops its groups' writes (P17, P54). |
| The metadata service, by an epoch that names the member that was left out. | Each outage or slow spell holds writes up for an epoch, and for good if the service is down too, as with two of four voters dead. Writes, reads, sizes, facts and marks would all need a second meaning of *complete*. |
| The writer. | It dies in the same power cut. |
| A fourth seat that keeps headers only. | A seat that holds no bytes would be new to placement, healing and removal, and four servers would have no spare for it. |
| Any two other servers, which know only how far the member's disk has got. | Chosen. It shows directly whether a disk is old, and changes neither the clients nor what is complete. |

A member **pledges** its disk's position to all but one of its **keepers** before it acknowledges anything, and after a restart all of its keepers but one vouch for the disk.
Two members that are vouched for catch up from each other. ARCHITECTURE.md at `60e3e56` has the rules. The service hears only of changes of keepers.

## What is left

A member that restarts beside a loss still waits for the operator if it cannot be vouched for:

- It had no keepers when it stopped. They had not answered for 2 s (two of them were down, full or cut off), the cluster has only three servers, or its first group was a moment old.
- It stopped again before enough keepers had answered, or the service has been restored since it stopped.
- Two of its keepers never return.
- It has come back at another address.
- It has three keepers, as in a cluster of four. One is the lost server, and another has restarted while it was down. See [A30](A30-three-copies-vouched-for-wrongly.md).

So the simulator's operator may still use force in a storm with three copies. With force forbidden, 6 of 300 such seeds fail. The four that were traced had no keepers, or had stopped twice.

## Test

`three_copies_…` and `an_old_disk_does_not_pass_for_intact_…` in `sim/src/scenarios/removals.rs`, beside O1's tests. `known_bug_a12_…` there shows what is left.
The model has `pledges-*` and `*intact-*`. In `testing/audit/runs`, `copies` draws a loss beside restarts at seed 1.

## Cost

All of it falls on groups with three copies.

- A write, a fact or a fill waits for one more round trip and commit. Each batch of them costs a small commit on up to four other servers. An idle server sends each keeper a message every 2 s.
- A member that cannot reach two of its keepers holds its answers for 2 s and a commit of the service. If it cannot reach the service either, it holds them until it can.
- Three old disks at once, beside a silent member, can give old bytes where the group would have waited. See [A30](A30-three-copies-vouched-for-wrongly.md).
- There are two new requests, new fields in `Registered`, `Heartbeat`, `Orders` and `Page`, three tables on a server and one in the service.
