# The sizes of closed files

## The problem

Every `stat` of a regular file asked a read quorum of its first group, and every server once the file had passed its first chunk. On 256 servers that was 152 CPU-ms for a file of 8 MiB.
No cache of attributes could be built on a size that may change at any time without the metadata service.

## Options

They were compared by their messages, and not timed.

| option | verdict |
|---|---|
| The last closer measures the file, and commits the result | A round to the servers for each small file. Nobody knows that it is the last, so 512 ranks would all measure. |
| The leader measures after the last close | The same round, a second commit, and all on one thread. |
| A `stat` that has measured commits its result | `ls -l` would write. It also cannot tell that a failed write will not land later. |
| **Each writer reports its own reach and stamp with its close** | Chosen. The size is a maximum, so reports merge in any order. It adds no message and no commit. |

## What it gains and costs

On 64 servers, a `stat` of a closed 8 MiB file took 4.4 CPU-ms on the servers, no more than that of a directory, where it had taken 33. That is one run, and includes the cheaper polls of the leader.

One row for each file, and a few lookups for each inode that is reported. Closes are gathered for 100 ms, and a `stat` within that time still measures.

## What is left

A file whose row was dropped is measured as before, until its next truncate. So is one from disk format 9, and one that was written under `stripeline run`, because the mount does not see whether a guest's writes succeeded.
To make the row again, somebody must prove that no failed write can still land. That takes a fence, which restarts all writes to the file's groups.

## After a restore that nobody has noticed

The first version showed a row from any leader. If every voter was put back by hand, and the few servers that knew of a later open were silent, `stat` gave the old size. Waiting out the opener's lease, as locks do,
is no fix, because its bytes stay. So a leader now shows no row until it has heard all but six servers, as for permits, and files are measured meanwhile.

Reading for that fix found a second way. A truncate by name has no open, and its stamp went only to the file's first group, which can be fewer than seven servers. Every bar is now revealed like an open, while it is being delivered, and is complete only then.
A first version revealed it beside the delivery, so a bar could be complete, and its 2 s running, before its caller heard.
`closed_files.rs` in the simulator stages both.
