# Going back in time

## The problem

An outside review showed two things on real processes. With most voters lost, every file was stranded, though the data and two copies of
the names survived. And restoring cold copies of the voters freed live data and handed out file ids again, so that one user read another's file.

Reading the code for everything else that the service counts turned up more. A truncate with a generation that the servers had passed would
be ignored in silence. A server's tombstone cursor would skip new tombstones, and a joiner would wait for ever for a peer's cursor. A client
would refuse a lower term for ever, and every node a lower version of the voter list.

## File ids

| option | why not, or why |
|---|---|
| Add a large gap in `recover` | The same backup restored twice gets the same gap, and a copy by hand gets none. |
| The clock | Clocks can be wrong. |
| Reserve ranges on the storage servers | Creates would then need a quorum of servers, and so would the first create after a restore. |
| A random start for each leadership | Chosen. It needs nobody to notice the restore. Ids stay consecutive, so tombstones merge. |

The space is 52 bits, because a FUSE node id also holds the lane; lanes went from 16 bits to 12. The chance of a repeat is
(forgotten ids x later leaderships + later ids x forgotten leaderships) / 2^52. Inode numbers no longer fit in 32 bits.

## Everything else: eras

The other counters must rise, so they cannot be random. We considered treating every change of leader as a possible restore, which needs no
detection. That makes each failover wait for a quorum of every group. Instead the servers keep a stamp, and a stamp that the service does not know
begins an era. A new leader asks the servers for their stamps first, and waits for half of them or 1 s.

Our first idea was to adopt whichever descriptor has the highest epoch. That is wrong: a restored service raises the epoch of its stale members each
time that one registers. So descriptors are ordered by their last change of members.

At 8+2 the rule for replacing a server already needs more members than a read quorum. At 2+2 it does not: two stale members could rebuild the other two.
Hence a group is confirmed before it changes. We considered excusing members that say that they are caught up, so that 2+2 with two servers lost would
need no operator. A member that was cut off says so too, so we did not.

## Layouts for lost+found

We considered sending the layout with the note that a file has spilled. A sparse file in one group sends no such note, so inference was needed anyway, and
inference alone costs the write path nothing. Its price is that a file cannot be linked while any group that may hold part of it is silent.

## What failed

- Following the runbook by hand, `ls -l` hung on a file that was deleted after the backup: a lookup that met a tombstone asked for the name again,
  280,000 times in ten minutes. The tests had only opened that file through the library. A lookup now gives up when it meets the same id twice.
- A node recovered into an empty directory called itself unformatted until it had won its election. `recover` now leaves it a note of its cluster.
- The search for a free id looped for ever when the fuzzer sent a tombstone for every id. It is now bounded.
- The first test of stale members killed them one after the other. The second then knew of the first's replacement, and rightly taught it to the service.
- An audit put back the recovered voter's disk, copied just after `recover`, while the other nodes were rebooting. It was a quorum by itself: after 10 s it
  listed old names and acknowledged a `mkdir`. It had also won the same term under the same id as on its first start, and the real group later took it back
  and handed it the lead. A lone voter now takes a new id at each start, is superseded by a voter list of its own recovery that has more than one voter,
  and serves no names until a server has registered. We considered demanding a majority of the servers, but a disaster may not leave one.
- Two runs of `recover` from one backup, with every node stopped, drew ids that differed only at random. When the second was the lower, the first
  superseded it, and no leader was left. The id now starts from the clock, where that is above every known id. A wrong clock costs one more `recover`.
- A backup can hold a truncate that is queued behind another. A truncate after the restore was merged with it, and so would have cut off what was
  written since. This was found by reading. A queued cut of an earlier era is no longer merged.
- A file was deleted, only three servers heard of it, and they were lost with the service. After `recover` the file was back, and a job rewrote and synced it. When
  those servers returned, their tombstone freed it everywhere. Ignoring such a tombstone is not enough, because its server would refuse the file and keep no
  fragment of it. Taking the tombstone back would make that server an old disk for the file, and several may return at once. So a restored service notes which
  files are opened, and keeps such a server out until the file has been copied or deleted. It costs one row for each file opened after a restore.
  At first that applied only once a group of the file was confirmed. But a write needs only k + 1 registered members, so that now suffices too.

## What is left

- An old disk of the lone voter still serves if the only servers that it can reach have been down since before the recovery.
- Between a restore by hand and the first word from a server that was up after the copy, the service does not know that it has gone back. If such servers
  are all down, it can serve for that long in the old era. File ids are safe even then, and so are the shards of the servers that are down.
- Old voters that still form a quorum, and can reach no node that has heard of the recovery, cannot be told from a partition. They serve new mounts until they
  hear of it.
- A descriptor from before the restore still *reads* by the original layout, so it may miss what is later written through `lost+found`.

## A newer file that is still open

An inferred layout is right for the chunks that exist. A program that still had the file open went on by the original layout, so after `fsck`
its next chunk could land in a group where nobody looked, and read as a hole. At first the runbook told the operator to close such files.

| option | why not, or why |
|---|---|
| Store the layout with the file's first record | Exact, but every file pays for a list of all its groups. |
| Fail the descriptor when the mount takes its next lease | A frozen mount writes before it renews, and `fsck` may have linked the file by then. |
| **Check the layout at the first write in a new era** | No write can succeed without learning the new epoch, so none is missed. It costs one request for each open file and restore. |
