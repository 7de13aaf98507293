# Which entries leave the trash early

## The problem

The trash gave way oldest first, in steps of a share of all stored data, for as long as anything lacked room.
If the lack was one that it could not relieve, it emptied itself: [SC1](bugs/SC1-full-voter-empties-the-trash.md) and [SC14](bugs/SC14-rebuild-empties-the-trash.md).

## Options

Only the last was built. The others were rejected on paper.

| option | verdict |
|---|---|
| Stop when a step gives no room | Each new call loses another step. A disk that is overfilled by more than a step never gets room, though the trash could give it. |
| Weigh the trash as a whole against the lack | It does not tell the full server that holds none of the trash from the one that holds much. |
| Ask each server what it holds of each entry | Exact, but a question for each file, to servers that are full or down. |
| **Weigh each entry by disk, from its layout and its measured bytes** | Chosen. |

## Rules

- A report of zero free bytes does not say how far a disk is overfilled. So servers and voters also report their *deficit*: the part of the reserve that is taken.
- A shortage has a least amount, below which nobody gains, and a wanted one. Nothing leaves unless the trash covers the least.
- Open files, empty files and files on other servers weigh nothing on a disk, and stay. So a newer entry can leave before an older one.
- `fallocate` sets no room aside, so it needs none. It counts what the trash would give, and the writes evict. Before, a user could empty everyone's trash by allocating files and writing nothing.

## What failed

- **Counting a deleted row as room on a voter's disk.** The index gives pages back only once most of its rows have gone, so the eviction gave nothing. The voter now says how many must go.
- **Adding the slack to what a write lacks.** On small disks that evicted more than before. Now the larger of the two counts.

## What is left

A program that takes every byte that is freed, as a growing log does, makes each eviction look useful. Only calls that find no room evict then ([OR16](bugs/OR16-another-program-drains-the-trash.md)).
