# O21: servers that are forced out while they run serve old bytes behind a partition

Status: partly fixed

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

No promise needs the middle column. So a server that has had no answer from the service for 5 s serves a lookup or a size only if k members have said, within 2 s, that they are in
its epoch (`store/src/workers/isolation.rs`). Force waits out the first time, and a replacement the second. Any stale read quorum includes a server that was forced out, because the fence leaves too few others.
Like read leases, this needs clocks that run at about the same rate. The 5 s count a suspend, but not a freeze that stops a virtual machine's clocks.

As before, the command refuses a server that sends heartbeats or that it can reach itself. Any contact with the service or with another member ends the old epoch, and so does waking from a pause.

## What is left

The last two columns: at least k members of one group, and a read quorum, are cut off together with a client. No fix is possible there that keeps the other promises. Call those members the island, and take three histories:

1. The other members are down, and the service has lost most of its voters. The island must serve for as long as that lasts: SEMANTICS.md promises that healed data can be read with m members down, and
   that open files go on without the service. At 1+2 that is one server down, which is P11.
2. The island's servers are destroyed, and the operator forces them out. The group must go on, since force is the way out of every dead end. At 1+2 that is how the last copy is served.
3. The island is cut off, and the operator forces it out.

The island and its client receive the same messages in 3 as in 1, so they serve. Everyone else receives the same in 3 as in 2, so they accept the command and then a write. A read on the island after that write is stale.

So force cannot refuse just these cases until the servers are proved to have stopped: a destroyed server proves nothing, and that gives up 2. Nor can just such an island need a lease from the service, or from
half of its voters: that gives up 1, and stops jobs for a fault, to guard against a false word. Only something outside the cluster can tell 2 from 3, such as a switch for the servers' power.

## Test

`fewer_than_k_servers_that_are_forced_out_serve_no_old_bytes_behind_a_partition` and `known_bug_o21_servers_that_are_forced_out_serve_old_bytes_behind_a_partition` in `testing/sim/src/scenarios/removals.rs`, and `known_bug_o21_two_of_three_copies_…` there for 1+2.
`drain_and_remove_refuse_with_the_reason` in `crates/cli/tests/cluster/admin/resizing.rs` sees the command refuse a server that it can reach.

## Cost

While the service is down, a member that is being read asks its peers a question every 2 s, and reads wait for that. A group with fewer than k members up then serves no reads, where it could have served some ranges.
