# Anchors: noticing an old copy without asking anybody

## The problem

[M2](bugs/M2-stale-members-confirmed.md) and [M6](bugs/M6-old-majority-serves-after-recover.md) ended with the same proof: every disk that can be reached is as it once was, so the cluster must take it for a power cut and serve.
The proof assumes that a node has nothing but its directory. Most old disks come from a backup or a snapshot of that directory, on a machine that has another disk.

## The rule

Each engine keeps the number of its last durable commit in a file's name on another disk (`engine/src/disk/anchor.rs` has the table). An engine that lies behind it is old.
The two kinds of owner already had a way to go on from lost commits, and use it: a storage server is blank in every seat, and a voter stays silent until a leader makes a new one there.
So if most voters are old there is no quorum, and `status` says why and names `recover`.

## Choices

| choice | why |
|---|---|
| In the engine, and by its own identity | One rule serves voters and stores. A voter that `recover` or a leader has made is a new engine, and so needs no word to its anchor. |
| A copy is current if the anchor is not ahead | Calling every copy old would stop a cluster whose directories were moved to larger disks. Demanding a clean stop first would do the same after a power cut. |
| A copy with no anchor is old | It is what a reinstalled machine and a file backup leave. An operator who moves to new machines must copy the anchors too. |
| Birth time, and no inode number | Inode numbers change with a repair or on some file systems, which must accuse nobody. A file system with no birth times gives no evidence. |
| In a name | A rename cannot be torn, so the anchor needs no checksum and no spare. |
| Anchors of erased engines stay | A copy of a dismissed voter may come back. Each is one empty file. |
| A place that cannot be used is a warning | A container with no writable home must still start after an upgrade. |

The cost is one rename and one sync of a directory each second for each busy engine, on another disk and in the background. It was not timed.

## An old voter must say why it is silent

At first an old voter answered as if no voter were there. Seed 5310051 at `9d8b19c1` then left four voters without a leader for good: one was an old copy, and two others had restarted.
Seed 2464 at `fa7442f6` was the same, after a power cut. It showed as a read that found too few storage servers, because none could register.
Three ayes, two of them unproven, cannot outvote two old disks and a silent voter. Before the anchors the old voter had answered, and four of four are always enough.

Now it answers that it is an old copy, and an election or poll that hears this allows for one more old disk instead of two. Any majority of an even set outvotes one.
A copy with no anchor does not say so, because it may be current. Running the old voter as an unproven one would also serve two old copies of four, but it must then never count toward "all answer", across restarts too. That was not built.

## What remains

- Half of the voters as noticed old copies, such as two of four, leave no majority. The service then waits for `recover`.
- A machine that goes back whole, with its anchors, or a block-level copy on a machine that has lost them. Each is bit for bit what a power cut at that moment would have left.
- A copy that lacks only the last second before a crash.

## Tests

`sim/src/scenarios/anchors.rs`, which catches the sabotage `IgnoreAnchor`, and `current_copies_of_every_directory_serve_…` in `cli/tests/cluster/recovery.rs`.
Storms keep the anchor in three of ten old disks, and fail if a sound directory is ever accused. All other tests of old disks erase the anchors, so that they still test the defences behind them.
