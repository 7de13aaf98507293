# The trash, and immutable files

## The problem

An `rm`, or a rename over last night's checkpoint, could not be undone. A trash must not cost other unlinks anything, give anybody access, or make a checkpoint fail.
Only the chosen design was built. The others were rejected on paper.

## Where entries are filed

| option | why not |
|---|---|
| Move the file to a hidden directory | It shows in `find` and `du`, keeps a link count of 1, and loses the permissions of the directories above it. |
| By full path | Each unlink builds a path of up to 64 KiB, a renamed directory strands its entries, and access has nothing to be judged by. |
| **By directory and name, with removed directories as entries** | Chosen. A deleted tree stays a tree, with its permissions. Two trees of one name never mix, which matters if they are checkpoints of different rank counts. |

A setting is found by walking up from the directory. An inherited flag would be wrong after a rename into or out of the tree. Until the first `trash set`, an unlink reads one missing row instead.

A directory comes back under a new id. Linux marks a removed directory's inode as dead, and would use that inode again for the same id while any shell still sits in it.
Its entries are filed under a *bin*, which passes to the new id in one step. So a restore needs no state of its own, and can be interrupted anywhere.

Listing a live tree goes through all the bins that have entries, and not through the tree, which may have millions of directories.

Only a last name is kept. Keeping the others would need a count of entries in each inode, and could give a user a link to a live file that had been taken away.

## Age

A leader whose clock is a year ahead would empty a trash that went by the time of day, and one that is a year behind would date entries for its successor to drop.
So leaders commit ticks of their monotonic clocks: every 30 s while any setting exists, and when an entry is due. The time of day only places a deletion between two ticks.

## Space

Evicting at a threshold cannot keep up with a burst, and evicting only on demand makes every checkpoint wait. So both are done, by [these rules](trash-eviction.md). A full server says `Full` only once the entries from before the refusal are gone.

Three first attempts failed their tests:

- A step of 1/64 of the disks' size emptied the whole trash where the servers could use little of their disks. It is now 1/64 of what is stored.
- Doubling the step without end emptied it beside a fast writer. It stops at an eighth.
- A full voter waited 2 s after an eviction, but files that were deleted just before were still in limbo. It now polls for 10 s.

## Figures

A debug build, five servers, on a busy machine.

| what | time |
|---|---|
| Unlink at depth 6, medians of three runs of 400, before any setting | 6.4, 8.2, 5.8 ms |
| The same outside the trash, with a setting elsewhere (twice) | 4.7, 4.6, 5.2; 4.6, 6.6, 5.8 ms |
| The same into the trash | 6.0, 4.8, 4.8 ms |
| `rm -rf` of 20,201 entries; `trash list`; `trash restore` | 134 s; 0.4 s; 5.1 s |
| 24 checkpoints of 48 MiB with no pause, in room for about 11 | none failed; 0.3 to 0.4 s each until full, then 0.2 to 4.8 s; 8 or 9 versions stayed |

## Immutable files

A write asks the service nothing, so open descriptors must be fenced, or `chattr` refused. Fencing would give a running job `EIO`, and lose its buffered writes. So a live writer refuses it, and only lapsed ones are fenced, as for set-id bits.

## A bug that this found

After `recover` the trash was empty. Snapshots and backups copied only tables 8 to 127, and all the tables of disk format 11 have higher numbers. They now copy every table that is not Raft's own or the engine's.
