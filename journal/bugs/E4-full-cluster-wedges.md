# E4. A job that went on after ENOSPC wedged the cluster for good

Status: partly fixed

## How it showed

A plain user filled five small disks, and went on with writes that failed, with `fallocate`, or with rising truncates. The disks reached 0 free, nothing could be deleted, and no node could start again.

## Cause

Only a fragment's bytes were checked for room, and rows ate the reserve. Opening needed room for a checkpoint. The ballast was dropped whole at the first need, so it helped once.

## Fix

Each kind of row that no fragment pays for:

| row | on a full disk |
|---|---|
| A client's record, even with an empty fragment | Refused. So is any that the rows still on their way to the index leave no room for. |
| The note that a file has spilled, which precedes a write | Refused, and the write fails with `ENOSPC`. |
| The mark or header of a record that others have stored | Put off: the member reads its peers' logs again when it has room. Otherwise one full server was killed by the writes that went around it. |
| Cuts that lengthen a file | Refused before they are committed. |
| A file's first cut, or one beyond its last, which leaves rows in all its groups | If it frees little or nothing, as `O_TRUNC` of an empty file does, at most 25 a second on a nearly full server, and refused once they have taken what half of its ballast would hold. Deleting the file, or shortening a large one, still works. |
| Floors, settled epochs, tombstones; a voter's holds and answers | Taken. There is at most one for each chunk, file, or open file of a mount. |

The ballast is spent in steps of 64 KiB and refilled after each checkpoint, and its last MiB is for the log alone. A vault with no room for its first checkpoint opens without it, commits deletes on that last
ballast, and punches out the freed fragments before it checkpoints (`vault/src/starved.rs`).

At first only a file's first cut was held back. Shortening 600 files that had been cut before then stopped the servers, and they did not come back.

## What is left

None of these loses data or gives a wrong answer.

- **Shortening very many small files is refused in the end.** A cut must be in all of its file's groups, or a late write could land, and so it takes more room than such a file frees. Taking them all was tried, and is what
  wedged the cluster. To promise them room, every file would have to reserve its rows in all its groups when it is made. That was not built.
  The refusal also waits for a heartbeat. With a reserve of 512 KiB, and none of the room that the row logs may yet take, the cuts of two seconds were enough to stop the nodes.
- **Holds, locks and settled epochs are never refused.** They are bounded by the files that are open, and not by the room. With a reserve of 512 KiB, a client that locked 2,500 files on full servers and then died stopped
  every node. At the usual 256 MiB, that would be about a million files. Refusing them would refuse reads, because a reader opens and may lock; and a dead client's locks cannot pass on without their settled epochs.
- **A commit needs a block from somewhere.** If another program takes every block the moment that it is free, for long enough to outlast the ballast, the node waits until that program's files are removed.

## Test

`node/tests/service/full_disks.rs`, and the last four tests of `vault/tests/vault/space.rs`. Three of them, `known_bug_e4_…`, show what is left.

## Cost

`fallocate` fails with `ENOSPC` on full servers, and so in the end does shortening many small files, even if only one of their servers is full. A full server may stay "catching up" until it has room or its seats have moved. Each vault holds 1 MiB more of ballast.
