# Access times without a commit in the open

## Problem

Reads never set `atime`, so a purge by `find -atime +30` deleted inputs that were read every day. But an open for reading is
usually answered from the mount's cache and commits nothing, and every change of a cached inode recalls it from all mounts.

## Options

Only the last was built. The others were rejected on paper.

| option | verdict |
|---|---|
| Set it in the `Open` command | A cached open sends none. It would also give an old command a new effect. |
| A background `SetAttributes` | It needs ownership, changes the ctime, and costs a commit for each file and mount. |
| A batched command that recalls its inodes | 1,024 mounts and 100 files make 102,400 recalls and refetches. A recall also drops a directory's listing and a file's spare hold, and one dead holder keeps the batch's inodes out of every cache for 3.7 s. |
| The same with no recall | A lease has no age limit, so the node that purges could see an old atime for ever. |
| **A batched command, whose atimes are pushed to the caches** | Chosen. They ride on each holder's next reply, versioned like recalls, and are patched in place. |

The price is that a cache may show the old atime until that reply, which is within its term of 3 s. The reader's own mount shows a
file's new atime at once.

## Rules

- A report names the atime that the open found. The leader drops it if that has changed, unless the read is later than the change and
  still due. So many readers make one change, and a `touch -a` after the open wins.
- A `utimens` that restores the very same atime cancels its own mount's report. From another mount it does not, which errs towards keeping the file.
- An mtime in the future makes no read due. Linux sets the atime at every read of such a file, which here would be a commit for each open.
- A mount that dies loses its last 250 ms of reports. A clean unmount sends them.

## Measured

One process read fresh files of 1,000 bytes through a second mount. The build was a debug one, and the machine had a load of 60 to 400 on 32 cores.

| comparison | files a second, setting atimes | not setting them |
|---|--:|--:|
| Against the commit before, a new cluster for each run | 225, 176, 250 | 307, 244, 305 |
| The same runs, reading again, when no atime is due | 257, 218, 242 | 222, 218, 232 |
| Against `O_NOATIME` on one cluster, in turn, six runs each | 280 to 453 | 222 to 275 |

The first and last rows disagree in sign, so they show no cost that this machine can resolve. Why `O_NOATIME` was slower is not known.
The counts are exact: on simulated time, 15 mounts that open the same 16 files send 15 requests, and cause no recall and no refetch.
