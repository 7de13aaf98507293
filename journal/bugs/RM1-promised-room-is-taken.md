# RM1. Room that was promised to buffered writes can still be taken

Status: open

Found in the model of [promised room](../promised-room.md), as `claims-room-beside-another-program` and `claims-room-after-a-restart`.

## How it shows

Writes return from the mount's memory. Then `fsync` or `close` gives `ENOSPC`. If no room comes back before the mount's deadline, the bytes are lost, and give `EIO`.

## Cause

A promise is only a number in a server's memory, which holds back that server's other clients. These get past it:

- Another program, or another node, that writes to the same file system.
- A restart of the server, or a new member in its seat, until the holder's next renewal, within 3 s.
- The server's own healing, rebuilding and compaction, which have limits of their own.
- An outage that holds a flush up for longer than its promise lasts, which is 10 s after the last renewal.
- A pause or cut-off of the writer's own node for over about 15 s, while other writers fill the disks. In independent testing, by a model, `close` gave `ENOSPC` after a pause of 17 s, and 3 to 15 MB of writes that had returned gave `EIO`.
- A disk that loses 8 GiB within 6 s, since a server with that much free keeps no account.

## Fix

None has been tried. `fallocate` on the server would stop other programs, and would need the engine to append into such room.

## Test

`known_bug_rm1_writes_that_have_returned_can_be_synced_though_another_program_fills_the_disks` in `crates/node/tests/service/streams/full_disks.rs`. It shows only the first case. The model shows the second, the pause was seen on real processes, and the others were found by reading.
