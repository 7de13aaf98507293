# K2. A virtual machine that was frozen with its clocks trusted its leases

Status: fixed

## How it showed

By reasoning, and then in the simulator, whose machines can now be frozen. The woken node wrote under a lock that had passed on, sent its dead buffer, and answered reads
from that buffer and from read-ahead.

## Cause

All three rested on the node's own clocks. A node that wakes from such a freeze is in exactly the state in which it would have been without one. So no answer that it gives
without a round trip *after the call began* can be right in both cases.

## Fix

- **Locks and sending buffers** need no clock now. A lapse gives the files new epochs before anyone else gets them, so a client has the service confirm its lease before it goes
  on in an epoch that it learnt since the last confirmation (`client/src/session/validity.rs`). Having servers refuse a lapsed lease's records would do the same, but they would
  have to store the lapsed leases and hand them on with every seat.
- **Reads and sizes from a buffer** go to the servers too, and then take the same test. A write that another node has completed is in a new epoch, which the read cannot miss.
- **Read-ahead** asks a read quorum of each group that the bytes are in, and two members at least, for the time at each read, and counts the lease by their clocks too (`client/src/data/read_ahead/timekeeper.rs`). That reads no disk and no index.
  Asking one server whether it still has the lease is not sound: the reader may have been frozen between its questions to two members, and a write needs only k + 1 of them. Asking
  m + 1 would need no clock at all, but costs as many messages as the lookup that read-ahead is there to save.

The first fix asked one server, and gave a stale read when that server was frozen with the reader, as it is if they share a machine. The second asked m members of any one of the file's groups. That gave a stale read too,
when those were frozen with the reader for so long that they were replaced. With a read quorum stopped, the group that has the bytes can neither complete a write nor replace anybody, unless an operator forces it ([O21](O21-forced-out-behind-a-partition.md)).
`a_reader_that_was_frozen_together_with_servers_that_were_replaced_sees_a_write` in `sim/src/scenarios/read_leases.rs` has that case.

## Test

The `Freeze` cases of `lapses::` in `crates/node/tests/service`, and `a_reader_that_was_frozen_with_its_clocks_sees_a_write_and_a_truncate` and
`a_reader_that_was_frozen_together_with_a_server_sees_a_write` in `sim/src/scenarios/read_leases.rs`.

## Cost

- Each read from read-ahead waits for a round trip, and a file's only opener no longer reads its buffer or its size without the servers. `mount --trust-clocks` gives both
  back, on a machine that is never frozen. One `dd` on five local servers read 74 against 251 MB/s in 8 KiB calls, and 656 against 758 in 1 MiB calls (medians of
  three, development build, on an overloaded machine, when one server was asked).
- The first locked or buffered call after a new epoch waits for the metadata service, and so for an election if there is one.
- Each such read asks m + 1 servers, or m at k = 1, and that many again for each further group that it touches. That was not measured.
- Two new requests: `ConfirmLease` and `ReadClock`.
