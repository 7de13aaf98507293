# What a restored service may trust

After a restore the tables are a guess, and the storage servers are the truth. [TO2](bugs/TO2-restore-expires-a-live-file.md), [TO12](bugs/TO12-second-restore-misplaces-chunks.md) and [TO13](bugs/TO13-lost-and-found-is-never-suspect.md)
each came from a table that was believed. The fix has two parts.

- The service stores the last era that a whole `fsck` has checked. Until that is the present one, it frees nothing that a forgotten change could have kept.
- The servers keep *notes* of the changes that neither their records nor their tombstones reveal: a layout that `fsck` inferred, a file that left the trash, the copy of an empty file, and the last lapse of a lease.

## Options

None was measured. The first three were reasoned through, and not built.

| Option | Verdict |
|---|---|
| Store every file's layout in its first group | It would end inference. But it adds a fact to every file's first write and to healing, and older files would still need inference. A sparse file may have nothing in its first group, and a forced removal can lose the layout with the chunks. |
| Make files fail after a second restore, until `fsck` has looked for misplaced chunks | It stops every job for the sake of a few files. |
| Rescue from the trash only what was written after its deletion | It loses a file that was restored and then only read. It remains as a second test, for files that an earlier release restored. |
| Move what had left the trash to `lost+found` | Built, and taken out. It lost the names of a tree, and failed at a quota ([RS2](bugs/RS2-fsck-scatters-a-trashed-tree.md)). |
| Notes on half of the servers | Chosen. Only rare commands pay. They come back before names are served, like tombstones. The leader sends them again when a server joins ([OR5](bugs/OR5-notes-are-never-healed.md)). |

## Each table, when it is a day old

This is from reading the code. The rows that name a bug have tests.

| Table | What happens |
|---|---|
| Names, inodes, attributes, ACLs | They go back. A deleted file's name gives `ESTALE` until `fsck` removes it (TO10). A newer file is linked if a server has a chunk of it, so an empty one is gone. It would have neither a name nor a byte to show. Older sessions delete into the trash (OR12). |
| Layouts | They never change, except by inference, which is noted (TO12). None is inferred while a group is silent or suspect (TO4). |
| File ids | Each leadership takes new blocks. An old block exempts nothing from suspicion (TO13). |
| Leases, holds, permits, locks | All lapse, with one lease that stands for the forgotten ones. Older files are never buffered again. |
| Writers, tokens | Every older file counts as having a lapsed writer. A writer of a forgotten file is fenced (TO1). |
| Takeovers, runs | They go back. A session that may have lapsed since can change no older file (OR2). |
| Sizes, allocations, usage | Cached sizes are void. Files are measured again, and quotas are off by the difference until then. |
| Cuts and bars | The servers have the cuts. The service ends forgotten bars, and `fsck` spreads a cut that reached only some groups. It also renews the `mtime` (OR15). |
| Tombstones | They are learnt from the servers. |
| Migrations | A copy that was under way is forgotten, not freed. One that was changed has its original's tombstone on the servers (TO14). An empty one is noted (OR3). |
| Trash | It is frozen until `fsck` (TO2), and what had left it is pinned there (RS2, RS4). Its settings go back. |
| Groups, servers, suspicions | They are learnt, and a group is unavailable until it is confirmed (TO9). |
| Codes | `code set` and `code remove` must be repeated. The second waits for `fsck`. A group with no server left is passed over once losses are accepted (TO5). |
| Quota limits, evictions, maintenance, `capabilities off` | They go back, and must be repeated. |

| Worker | What happens |
|---|---|
| Limbo, and the burial of files at a lapse | They free only files that had lost their last name outside the trash, which only another restore could undo (OR4). |
| The trash's keeper | It neither expires nor evicts until `fsck`. |
| The reconciler | It moves no seat of an unconfirmed group. |
| The measurer, the counter and the reviewer of promises | They free no bytes. |
| The release of migrated copies | It goes by the servers' reports. |
| The servers' workers | They free only by tombstones, cuts and later records, never because an inode is missing. |
