# N4. A read lease stands after another node's write

Status: open on a node with leases on. [What no mount can do](#what-no-mount-can-do) is closed by [turning leases off](#the-package-turns-leases-off).

## How it showed

A program took a read lease (`F_SETLEASE`), as Samba does before it lets its clients cache. Another node rewrote the file, and the lease stood for good.

## Cause

The kernel grants the lease by itself (`generic_add_lease`). FUSE has no request for it, and there is no `fsnotify` event. So an exact rule must act on every file that *could* have one.
The kernel asks only whether the inode is open for writing, and for a write lease whether it has a second open (`check_conflicting_open`).

## Options

| rule | verdict |
|---|---|
| Break the leases in `/proc/locks` when a file gets its first writer, and let nobody wait | The first fix. A write could return before the break, and a later lease was never broken. |
| Refuse all leases, by keeping every open file open for writing | Not built. Every open would cost a hand-over and more requests, every reader would cause `IN_CLOSE_WRITE` and make `insmod` fail, and a create cannot be covered (see below). |
| Have root's mount set `fs.leases-enable=0` | Not built. It is exact and free, but it holds for all of the machine's file systems, so it is the administrator's choice. |
| Keep a file open for writing only while another node writes it | Kept. |

## Fix

A mount *mirrors* another node's writer with an open of its own (`fuse/src/kernel/file_leases.rs`). That breaks the leases, waits for their holders, and bars new ones until the file is closed there.

- The reply to an open says whether another client writes the file. A read-only open then returns only with the mirror in place.
- A file's first two writers, and a truncate by name, recall the other mounts that have it open. Every writer's open waits for those recalls, for 2.2 s at most. That also bounds the time that a holder has to flush.

## What no mount can do

- **Break a lease while its daemon is paused or dead.** `may_open` asks the daemon for attributes before `do_dentry_open` breaks leases, so not even the watchdog could. To wait longer would help only a node that is cut off,
  which looks the same, and a stopped reader must not hold a writer up for longer than its mappings can.
- **Bar a write lease without adding a message to an ordinary open,** which this design rules out. A second node's open to *read* would have to wait for a recall of the first, and each rank of a checkpoint would need a mirror. A rank whose open arrives as a create cannot have one in time at all,
  because `fuse_create_open` makes the inode only from the reply, and then asks nothing more. So a write lease is broken only by a writer that comes after it.
- **Open a file that its user may not write, on that user's own mount,** or any file once that mount is detached. The log names the file.

## Test

`cli/tests/cluster/mounted/file_leases.rs`.

## Cost

None for a file that only one node has open, or that nobody writes. A mirror takes a `stat` of the root and of the file. If N nodes open a file for writing, that falls on those that were there before the second, and runs while its open waits for the storage servers.

## What else was tried

Independent testing of the documented limits, by a model, at e16078b, counted those cases as wrong answers. Only `fs.leases-enable=0` closes them, so `stripeline check` should demand it.
That was not done. `check` decides whether a node is drained, so it would drain every node that has the kernel's default, and a warning would change no answer.
A mirror on every open file would refuse every read lease, but each mirror now [takes a thread](KE12-reader-sets-off-close-write.md).

We then built that mirror for every reader, and took it out. It refuses every read lease, so none can outlive a write. But reading a small file took 12 to 16 ms instead of 6.5 to 7.2 (three runs of 300, on a busy machine).
It also gives every file that is open for reading a writer, for which the kernel refuses `insmod`, and it does nothing for a write lease or a file that the mount may not write.

**Second reading, by a model.** Agreed for write leases and files that the mount may not write. Not agreed for read leases: the mirror on every reader closed that case, and was taken out for speed and `insmod`, which are costs.

## The package turns leases off

Both packages now install `/usr/lib/sysctl.d/60-stripeline.conf`, which sets `fs.leases-enable=0`, and the manual makes that a step of the installation. No program can then have a lease, so none can outlive a write.
Samba and the NFS server treat a refused lease as "grant no oplock or delegation" (from their documented behaviour; neither was run), so the price is their clients' caching, on every file system of that machine.

The mount does not change the setting itself, and nor does a script of the package: an administrator expects such a change in `sysctl.d`, where it can be overridden. So the bug remains until the file is applied, and on a node without the package. A mount there logs it.
The mirrors stay for those nodes.

The setting is not per namespace, so no test changes it. `a_cluster_runs_from_the_…` checks that both packages have the file. Once, in a guest with Linux 6.1, `F_SETLEASE` succeeded before `sysctl -p` of that file and gave `EINVAL` after it.
`known_bug_n4_…` takes a read lease, pauses its mount, rewrites the file from another node, and finds `F_GETLEASE` unchanged.
