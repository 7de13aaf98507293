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
| A file's first cut, or one beyond its last, which leaves rows in all its groups | If it frees little or nothing, as `O_TRUNC` of an empty file does, at most 25 a second on a nearly full server, and refused once they have taken its provision (see below) and what half of its ballast would hold. Deleting the file, or shortening a large one, still works. |
| Settled epochs, after a client has died | Refused once they have taken a quarter of that. Its locks then wait until there is room, or their files are deleted. |
| A voter's holds | A client that has 64 files open is refused more, once a voter has less than 32 MiB free ([E20](E20-opens-refused-with-room-to-spare.md)). |
| The cuts and records that a successor inherits | Put off. A server with no free room is given no seat to even out the load. |
| Floors, tombstones; a voter's answers | Taken. There is at most one for each chunk, file, or request under way. |

The ballast is spent in steps of 64 KiB and refilled after each checkpoint, and its last MiB is for the log alone. A vault with no room for its first checkpoint opens without it, commits deletes on that last
ballast, and punches out the freed fragments before it checkpoints (`engine/src/space/starved.rs`).

At first only a file's first cut was held back. Shortening 600 files that had been cut before then stopped the servers, and they did not come back.

With only half of the reserve left, that still stopped nodes, for several reasons:

- The refusal rested on a heartbeat that was a second old. Beside a full server, each such truncate now has the servers report afresh.
- A row log gets shorter only by being copied, and with less room than that takes it could only grow. The ballast now holds room for that copy, however large the tables. A copy is begun early if that room is about to go,
  and is given up if a checkpoint needs it.
- Fragments took the room that the voter on the same disk needed for its own row log. They now leave half of it, beside the ballast.
- Seats were moved onto full servers, which then inherited every cut of the group.

The shares of the reserve were found by trial, at a reserve of 512 KiB. While settled epochs had the whole allowance of cuts, a store still ran out of room in the test of the dead client. A quarter only made that rarer: two seeds of three failed once other changes had shifted the timing. There were two causes:

- A settled epoch that replaced an earlier one was always taken, since it adds no row. But each new epoch had thousands rewritten at once, which took more than the ballast. They now wait for room like new ones.
- The ballast that a voter lends to a copy of its row log looked free to the store beside it, which admitted rows on that strength. The voter now claims all of it, from the moment that it is lent.

With both mended, five seeds of five pass. Before that, single runs passed at 1+2 and with twice the reserve. The test of files that were cut before passes on twelve seeds of twelve, at 1+2, and with four times the reserve.

## What is left

None of these loses data or gives a wrong answer.

- **Shortening very many small files is refused in the end.** A cut must be in all of its file's groups, or a late write could land, and so it takes more room than such a file frees. Taking them all was tried, and is what
  wedged the cluster. To promise them room, every file would have to reserve its rows in all its groups when it is made.
  A trial held such room as more ballast, of a size that was set by hand. Of the test's 600 truncates, 419 are refused without it, 17 with 256 KiB, and none with 1 MiB. So each server needs about 650 bytes for every
  file in the cluster, even with five servers. The *provision* (`engine/src/space/provision.rs`) is such room, and follows the number of files. It has limits (see Cost), and does not grow on a nearly full disk. To promise it for every file, creates would have to be refused while any one server is full.
  A voter's rows for a file's truncates are never refused, so on a full metadata node they too can use up the reserve. Refusing them, and refusing cuts
  whenever a server's ballast was spent, was built and taken out: a single `O_TRUNC` then failed beside a full disk (seed 770009).
  A second trial admitted a file's first cut like a hold. Without it, emptying 6,000 files spent the ballast of a metadata node that had nothing free. With it the node kept its ballast, but 2,265 of 2,500 truncates
  were refused, also where the other voters had room and would have gone on without that node.
- **A commit needs a block from somewhere.** If another program takes every block the moment that it is free, for long enough to outlast the ballast, the node waits until that program's files are removed.
  A log that is reused in place would not be enough, since the index and the row log need new blocks too. Giving all three room of their own was not built.
  A trial kept three quarters of the log's ballast for batches that free fragments, and spent it block by block. That passes the known test, which frees everything in one commit. But with a tombstone before each free,
  and a neighbour between them, only 8 of 300 fragments were freed, against 2 without it. All 300 were, once the vault also laid its ballast again straight after punching each hole. That is a race with the neighbour, which only a
  simulated disk always wins, and a voter has no fragments to free. So it was not kept.
  Another trial had one row rewritten again and again beside such a neighbour, with more and more provision. The vault stopped after 2 commits with none, 19 with 1 MiB, and 73 with 4 MiB. Room that is held only puts the stop off.

One exhausted member used to refuse every small truncate in its groups (`stripeline-sim --restores --from 78204867 --seeds 1` at `899e85c`). It now takes m: see [waiting for room](../waiting-for-room.md).

## Test

`node/tests/service/full_disks.rs`, and the tests of the ballast and the provision in `vault/tests/vault/space.rs`. One of them, `known_bug_e4_…`, shows a neighbour that outlasts the ballast.

The one that showed the refusal to shorten files stopped failing, for two reasons, and either is enough.

- **Its disks were no longer full.** It shrank each disk to what was used plus 256 KiB, which was meant to be half of the reserve. But the reserve is at most an eighth of the disk, and with the [new index](../index.md) only 2.1 MiB were used.
  So the reserve was about 300 KiB, and 256 KiB was well above the five eighths at which cuts begin to count. The test now has another program fill a larger disk.
- **Emptying a small file now frees more rows than it takes.** Since [widths](../widths.md), its cut goes only to the group that has its record. On disks that are truly full, a server's rows fell from 121 KB to under 49 KB as the 600 files were emptied.

Cuts that free nothing, such as those of empty files, still exhaust a server. `truncates_go_around_one_exhausted_server_…` shows that.

## Cost

`fallocate` fails with `ENOSPC` on full servers, and so in the end does shortening many small files. A full server may stay "catching up" until it has room or its seats have moved. Each vault holds 1 MiB more of ballast.
Once there are more than about 5,000 inodes for a server with one seat, or 500 for one with ten, it holds the provision too, which `df` does not count as available. Any user who makes enough files can raise it to its limit.
At first that limit was a 64th of the disk for every vault, also where they shared one: 20,000 empty files took 2 GiB under `local up --servers 12`, and 64 servers could have taken nearly all of their disk.
Beyond 32 MiB, a provision now grows only by a 64th of what its vault stores, and by the size of its tables. So a server that stores little, and whose disk another program fills, has room for fewer cuts.
It also holds room for a copy of its tables, which mostly replaces room that it already kept free. On full voters an `open` can fail with `ENOSPC`, and on full servers a dead client's locks can wait.

## Queued appends

A queue of appends from many nodes to full servers fails slowly: see [waiting for room](../waiting-for-room.md#queued-appends). One node's queue no longer does, which is tested by `ten_queued_appends_all_hear_soon_that_the_servers_are_full`.
