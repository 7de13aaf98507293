# M6. After `recover`, the old majority served beside the new one

Status: fixed

## How it showed

A majority of the old voters came back cut off from the recovered service. They listed a directory without its new names, and acknowledged a mkdir that was later gone.

## Cause

The two groups of voters have nobody in common, and the old one stopped only when it happened to hear of the new. A new leader went on after one second if the storage servers were silent.

## Fix

The storage servers decide (`meta/src/rollback/witnesses.rs`). The answer to every request about names waits until half of the servers that the groups name have shown, after it arrived, a stamp that the leader's
history covers. A new era serves no names until three more of those servers have its stamp on disk than there are silent ones, or none is silent. That outvotes one that gets an old or empty disk and changes sides. So no lease or clock is needed, even for an old leader that never stopped, and a
restore by hand is covered too. A cluster that has never been restored cannot skip the rule: it is the old side, and does not know it.

A leader that gets no such half for 4 s resigns, and the next tenure starts the clocks of the clients' leases only once it has one. So the wait costs no lock.

At first every server counted until it was removed, so losses that came one at a time stopped all names in the end (`--bent`, 3 seeds of 100). Leaving out those that were rebuilt elsewhere is not enough alone:
they could come back, and be the restored side's majority. So that side counts a server only if a read quorum of one of its groups has reported, which shows that it still has its seat.

The old side could also make up its half from servers that the restored side had never heard of. So a server now joins only once half of the witnesses have stored a *testament* that lists it
(`meta/src/cluster/rollback/server_lists.rs`). Each server shows its testament to a restored service, which counts everyone in it as silent until they register or are removed. A drained server counts too.
[witnesses.cc](../../testing/model/witnesses.cc) checks the margin and both rules.

An operator could still remove the servers that ran beside the old voters, and so give the restored side its margin. A restored service now removes nobody until more than half of the servers have their seats with it.
The old voters then have less than half, so they answer nothing about names and grant no [serving lease](../serving-lease.md).

## What cannot be told

A restore by hand is now noticed by each voter's [anchor](../anchors.md), and the service waits for `recover`. The cases below remain only if the anchors go back too, or are lost beside a block-level copy.

- Copies are put back by hand, and reach half of the servers that they list, all of which have been down since the copy was made and were rebuilt elsewhere. Every disk that the service can reach
  is then as it was when the copy was made. A service that had merely lost power at that moment would see the same, and it must serve. `recover` is not affected, for it always begins an era.
- Copies are put back by hand in a cluster that has shrunk to three servers, of which one is silent and another has an old disk. That looks like one loss beside a restart, which must need no operator.
  The service gives no permits then, and file ids are unique by chance.

In the first case no wait would help, not even one for every server that the copy lists: they may all have been replaced. The same limit applies to the rule of [M12](M12-file-ids-unique-by-chance.md), which counts those
servers too. If the seats have passed to other servers since the copy, a majority of the later ones can be one short of a majority of the earlier, and one old disk can then hide the restore from a bare majority.

Two stricter rules were weighed again after the anchors, and not built: to wait for the last of three servers, and for a majority of the seats' later holders too. The second cannot be applied, because the old tables do not know those holders.
The first makes one loss beside a restart wait for an operator. Both cases also need every voter to go back together with its anchor, and a server's disk besides, which is [outside the promises](../anchors.md).

## Test

`restores.rs`, in the tests of `node`. `force_is_refused_after_a_restore_…` there has the removal.

## Cost

- Beside its commit or read, each request about names asks the quickest half of the servers, and one in sixteen of all in turn: 36 small calls on 64 servers. Requests that arrive together share that, and one roll call runs at a time,
  so a request waits for two at most. A quick server that dies delays one of them by 20 ms, and one that becomes slow is passed over. This was not measured on a large cluster.
- Names wait while more than half of the servers that have seats are down.
- **Waits for an operator:** that case, if they are gone for good; and a restore with fewer than two more than half of the servers, so with one of four gone, two of six, or five of twelve. That counts those that were rebuilt elsewhere and never removed. `status` names them and says to remove some.
- A new server waits to join while most are silent. Each leader has every server store one testament, and another whenever a server joins or is removed.
- One new command, and a new table on voters and on servers.
