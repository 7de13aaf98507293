# M6. After `recover`, the old majority served beside the new one

Status: partly fixed

## How it showed

A majority of the old voters came back cut off from the recovered service. They listed a directory without its new names, and acknowledged a mkdir that was later gone.

## Cause

The two groups of voters have nobody in common, and the old one stopped only when it happened to hear of the new. A new leader went on after one second if the storage servers were silent.

## Fix

The storage servers decide (`meta/src/witnesses.rs`). The answer to every request about names waits until half of the servers that the groups name have shown, after it arrived, a stamp that the leader's
history covers. A new era serves no names until more of those servers have its stamp on disk than there are silent ones. So no lease or clock is needed, even for an old leader that never stopped, and a
restore by hand is covered too. A cluster that has never been restored cannot skip the rule: it is the old side, and does not know it.

A leader that gets no such half for 4 s resigns, and the next tenure starts the clocks of the clients' leases only once it has one. So the wait costs no lock.

At first every server counted until it was removed, so losses that came one at a time stopped all names in the end (`--bent`, 3 seeds of 100). Leaving out those that were rebuilt elsewhere is not enough alone:
they could come back, and be the restored side's majority. So that side counts a server only if a read quorum of one of its groups has reported, which shows that it still has its seat.

## What is left

Both sides can still serve if the old voters run cut off from the new, and also:

- The restored side has barely enough servers, and one of them gets an old or empty disk and goes over to the old side. To outvote that would take three more servers than are silent, so a restore of six servers
  after the loss of two would wait until one was removed by force. That was not done.
- The old side has seated servers that the restored side has never heard of, or an operator removes servers that still run.
- Copies are put back by hand, and reach half of the servers that they list, all of which have been down since the copy was made. No rule can tell that from the moment of the copy.

## Test

`restores.rs`, in the tests of `node`. The first case above is `known_bug_m6_…`.

## Cost

- Beside its commit or read, each request about names asks the quickest half of the servers, and one in sixteen of all in turn: 36 small calls on 64 servers. Requests that arrive together share that, and one roll call runs at a time,
  so a request waits for two at most. A quick server that dies delays one of them by 20 ms, and one that becomes slow is passed over. This was not measured on a large cluster.
- Names wait while more than half of the servers that have seats are down.
- **Waits for an operator:** that case, if they are gone for good; and a restore with half of the servers gone, which counts those that were rebuilt elsewhere and never removed. `status` names them and says to remove some.
- One new table and one new command.
