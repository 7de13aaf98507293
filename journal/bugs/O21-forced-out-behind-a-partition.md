# O21: servers that are forced out while they run serve old bytes behind a partition

Status: fixed

## How it showed

Two members of a 1+2 group and a client were cut off from everything else. The two were removed with `--force`, and the file was overwritten. That client went on reading the old bytes.
The two also acknowledged its writes, which the group never gets.

## Cause

A replacement is fenced until too few members are left in the old epoch to serve a read. Force counts the removed servers as having left, on the operator's word. Whether the members behind
a partition can go on depends only on how many they are:

| code | too few for anything | serve the bytes that they hold, and sizes | can decode | also acknowledge writes |
|---|---|---|---|---|
| 1+2 | 1 | | 2, if each has two of its keepers there, or has none | 2, if each has all but one of its keepers there, or has none |
| 2+2 | 2 | | 3 | 3 |
| 8+2 | 2 | 3 to 7 | 8 | 9 |
| 16+4 | 4 | 5 to 15 | 16 | 17 |

## Fix

A server answers clients only under a [serving lease](../serving-lease.md), which force waits out. With fewer than half of the servers up, or with so many members silent and perhaps frozen that they could serve a read, force refuses.

The first fix had a member that could not reach the service ask for the word of k members, which closed only the middle column. It came with a proof that the rest could not be fixed, since an island
cannot tell a partition from an outage of the service. That was wrong: in an outage it still hears most of the other servers.

## Test

`testing/sim/src/scenarios/serving.rs`, with the switches `ServeWithoutLease`, `ForceWithoutWaiting` and `TrustFrozenClock`.

## Cost

See the [lease](../serving-lease.md#cost).
