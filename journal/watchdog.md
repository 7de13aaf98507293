# A watchdog for the kernel's caches

## The problem

A mapped page is read with no system call, and has no expiry. Writers on other nodes wait 2.2 s for a mount to evict it, and then go on. So a mount whose daemon was paused or killed showed old bytes for as long as that lasted (D13).
A killed one also let `libaio`, copies and splices return 0 at the kernel's old size.

## The design

A second process has a descriptor of the connection, by which it can send the same notifications as the daemon (`fuse/src/watchdog`).

| question | choice | what else was considered |
|---|---|---|
| How is it told? | By shared memory, which it looks at every 100 ms. | Messages would wake it at each open and each renewal, could fill a socket, and would have to be replayed to its successor. |
| One deadline for each inode? | One for all: the earliest end of any lease. | A renewal would have to rewrite every inode of that server. Evicting too much costs only time, and happens only if the daemon is 50 ms late. |
| Which descriptor? | A clone (`FUSE_DEV_IOC_CLONE`). The kernel then fails the requests that a dead daemon had taken, and the watchdog fails the rest. | With a `dup`, those requests would never end. Their pages would stay locked, the watchdog would wait for them, and so hold the connection open for ever. |
| What about a locked page? | An eviction that sleeps is repeated on each half of its range. | One eviction for each inode stops at the first page that is being read, and leaves those behind it. A list of served pages does not help, because the kernel drops pages without telling. |
| What about a dead mount's size? | It is raised to the largest possible, so that every read becomes a request, and fails. | Keeping the fanotify gate shut for good would serve only root's mounts, and the watchdog could not exit. It does hold the gate until then, and refuses the reads that wait there: the daemon's death had let them go on, to the old end. |
| And if it dies? | The daemon starts another. | |

The halving also closes the case of a dirty page on a mount that is cut off: the daemon's own eviction sticks there, so its deadline passes.

Our first build forgot that a page which is taken for a lapse must be waited for without limit. If the watchdog came before the daemon, the next fault failed at the deadline, and its program died of `SIGBUS`.
The watchdog now counts its evictions, and the daemon looks at the count at each fault.

It needs no privilege, so a user's own mount has one too. It adds a row in memory to each open, and no system call.

## Measured

Five servers and two mounts on one machine, with a load average of about 80, three runs each. The reader's daemon was stopped, and another mount at once overwrote a mapped byte.

| mapped | faults left waiting in lower pages | pages gone after, in s | before the write returned, by | the watchdog's threads then |
|---|--:|--:|--:|--:|
| 1 MiB | 0 | 1.74 | 0.45 to 0.54 | 1 |
| 1 MiB | 1 | 1.74 to 1.75 | 0.45 to 0.54 | 82 |
| 1 MiB | 16 | 1.75 to 1.76 | 0.45 to 0.48 | 1,183 |
| 1 MiB | 64 | 1.76 to 1.88 | 0.33 to 0.45 | 513 to 1,617 |
| 256 MiB | 0 | 1.19 to 1.31 | 0.73 to 1.01 | 1 |

An idle watchdog has 1.8 MiB of memory of its own.

It used to sleep in a `poll` of the FUSE connection, in order to see an unmount. But the kernel wakes every poller of `/dev/fuse` for every request, whatever events it has asked for. During a checkpoint in calls of 8 KiB, the watchdog took 3.4% of a client machine,
and each caller paid for the wake-up. It now sleeps on the daemon's pipe alone, and tests the connection at each look. Over 65,536 writes it was woken 38 times, against 37,174.

## What is left

- **Both are stopped or killed**, as by a freeze or a kill of their cgroup, or with their process namespace. The watchdog does not leave the cgroup, because that would escape the limits and the clean-up that an administrator has set.
- **The connection is aborted** (`umount -f`). The kernel may then refuse notifications.
- **Half a second is not enough**, for want of CPU, or for gigabytes of pages. The watchdog also stops at [4,608 threads](bugs/PG2-watchdog-starts-thousands-of-threads.md), which is about 4,000 locked pages.
- **A reply in the instant of the pause.** The daemon checks the deadline, and then writes the page to the kernel. If it is paused between the two, it writes old bytes when it wakes. That page was locked all along, so one of the watchdog's
  threads is already waiting for it, and evicts it as soon as it runs. Until then it can be read. To close this, the watchdog must be able to spoil the reply, for instance if the reply's header lay in the shared memory. `fuser` builds that header itself.
- **A copy in the instant of a death**, whose event the daemon has read but not yet listed, can still return 0.

## Not built: pages that another node has added

The second way was [built later](bugs/D13-kernel-answers-from-its-caches.md#the-last-four-fixes).

A fault at or beyond the kernel's size gives `SIGBUS` with no request. Two ways were worked out, and neither closes it.

- **Keep the size far for mapped files**, and fail each read that covers a page wholly beyond the end. But `splice` uses the same size and the same pages, and would give the zeros that pad the last page, every time, wherever the mount cannot set `O_DIRECT` first.
  Each read-ahead that crosses the end would fail too, so the tail of every library would be read page by page. And `mmap` sends no request, so every open would need the far size, which `losetup` and `finit_module` take for the truth.
- **Watch to the end of the file, and raise the size at each notice.** That needs a session at every group of the file, and a watch for each `stat`, which could lower the size again. It does nothing for a mapping that has not been touched yet.

What would close it is a lease on the size that comes with the open: the size is true while nobody may write the file, and far from the recall on. The ledger can carry that lease.
