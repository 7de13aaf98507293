# O21: servers that are forced out while they run serve old bytes behind a partition

Status: open, no fix possible

## How it showed

Two members of a 1+2 group and a client were cut off from everything else. The two were removed with `--force`, and the file was overwritten. That client went on reading the old bytes.
The two also acknowledged its writes, which the group never gets.

## Cause

To the two and their client, this looks exactly like the loss of one server while the metadata service is down. Reads and writes are promised to go on through that, for however long.

## Fix

None that keeps that promise, which a cluster of four needs whenever two of its servers are down. They would have to stop whenever they can reach neither the service nor
the third member. That could be built, as a lease that force waits out, and was not: it would stop jobs that did nothing wrong, to guard against an operator's false word. So force rests on the operator's word that the servers are off.
The command refuses a server that sends heartbeats or that it can reach itself. Any contact with the service or with another member ends the old epoch, and so does waking from a pause.

## Test

`known_bug_o21_servers_that_are_forced_out_serve_old_bytes_behind_a_partition` in `crates/sim/src/removals.rs`.
`drain_and_remove_refuse_with_the_reason` in `crates/cli/tests/cluster/admin/resizing.rs` sees the command refuse a server that it can reach.

## Cost

None.
