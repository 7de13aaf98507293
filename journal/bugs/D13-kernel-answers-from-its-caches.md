# D13. Calls that the kernel answers from its kept size or pages

Status: fixed, but for [what no mount can close](#what-no-mount-can-close), which is in the fault model

## How it showed

Another node added 4 KiB and fsynced. `libaio`, `copy_file_range`, `sendfile` and `splice` then read 0 bytes there. After a private mapping, `sendfile` gave overwritten bytes.

## Cause

No request reaches the mount. `fuse_direct_IO`, `generic_copy_file_checks` and `filemap_splice_read` compare the offset with the kernel's size first, and a page that is up to date is served as it is.

## Fix

Each of those calls passes through `rw_verify_area` first, where `fanotify` can hold it. Root's mount now holds every read there (`fuse/src/kernel/pages/read_gate.rs`, `fanotify.rs`). It lets a plain read go, sets `O_DIRECT` for a splice,
and raises the kernel's size for the rest. The reader waits, so this is right even if its mount was paused through the write, and no writer waits for anyone.

[An earlier attempt](../fuse.md#a-second-attempt) had dropped fanotify for three reasons, which are now met:

- It raised the size by `fstat`, whose answer the kernel can drop. A store is never dropped.
- The kernel gives no `ETXTBSY` for such files. The mount now does (`programs.rs`).
- A copy's length is cut to the kept size before the event. If that has left nothing of a file that has more, the mount refuses the call.
  Another thread may raise the size in between, so a copy that starts in a rise is refused too, unless its thread was told of it (`rises.rs`).

### Mappings

A page that is mapped is read with no system call, so only a push can reach it. The kernel does not report `mmap`, but it must ask for each page, and the mount now makes those reads under a watch
([how](../byte-leases.md#the-rules)). A server that answered holds back its acknowledgement of an overlapping write or cut until the mount has evicted the page.

We did not use read leases, which refuse the write. A fault cannot do without one, so it and a busy writer would starve each other. Watches share the leases' term, and their waits after a restart or a replacement.

| hazard | what the mount does |
|---|---|
| An eviction waits for the lock of a page that is being read, and would keep the later pages meanwhile. | It evicts only pages that it has served. A read under way gets 0.1 s, and is otherwise made again. |
| Evicting a dirty page writes it back, and that write would wait for the eviction. | Servers do not tell a mount of its own writes. It evicts for those by itself, which also covers buffered ones and other lanes. |
| Dirty pages would be written back behind the mount's own truncate. | With `--shared-maps` it leaves those cuts to the kernel. |
| A program that is run from a mount which is cut off loses its pages, and would die of `SIGBUS` at the deadline. | A page that was evicted for that reason is waited for without limit. |
| An eviction makes the kernel drop the short read that tells it of a truncate. Our first build so gave zeros in 8 of 224 first splices beside a truncate, where there had been none. | A splice takes no watch unless the file is mapped (0 of 511). Before it answers a short read under a watch, the mount lowers the kernel's size by a `stat` of its own, or reads again if the file has grown. A pause of 0.3 s in its place had left unseen callers with zeros in 4 splices of 699. |
| An eviction makes the kernel drop the reply to a `stat`. Beside another node's overwrites, 148 touches of 225 below the size that `fstat` had just given got `SIGBUS`, and 6 checks of 134 went by the old mode. | When the size, mode or owners of a mapped file have changed, the mount first has the kernel take them by a `stat` of its own, and holds evictions back for up to 0.8 s meanwhile. |
| The mount gave up that `stat` after 8 tries or 5 s, and answered all the same. Across three stalls of 6.5 s, 11 touches below the size that `fstat` had given then failed. | It goes on until the kernel's size is large enough, and fails with `EIO` at the deadline. No touch of 646 then failed. `the_kernel_keeps_the_size_…` in `mounted/mappings.rs` stalls the servers at that very step. |
| An open waits in the kernel, unkillably, for the pages that are being read, and some reads now have no deadline. | The open waits for those in the mount, until the deadline. |

## The last four fixes

The [watchdog](../watchdog.md) had closed the cases of a paused or killed daemon. These were left.

| what was wrong | the rule now | what else was considered |
|---|---|---|
| A mapping gave `SIGBUS` in added pages, and reads of a mapped file stopped at its old end. | From the first fault, every measure of the file watches its end. At a notice the mount measures again and raises the size, and only then does the write return. | Raising to the end of the notified record saves the measure. But that record may never complete, and a `stat` that finds it absent lowers the size after the last notice. Watching only the mount's own measures has the same hole. A far size makes every splice give the last page's padding. |
| With no gate, a first splice could give zeros, and left the size near until the last close. | A splice that the mount can see is never given a page. The mount sets `O_DIRECT`, fails the request, and restarts the call as it leaves the kernel. This deleted the queued eviction and the search of the caller's mappings. | Failing it with no restart gives `EIO` to every `cp` to another file system. Holding rises back until the caller has left needs a hook in every reply that has a size. |
| An eviction of over 1.7 s ended its session, so the write went on. | The mount goes on renewing, and says that it has not finished. The write waits for up to 20 s. | With no limit, one stuck page would block a file's writers for good. |
| A copy that stalled for 2 s before the gate returned 0. | Rises are remembered until the last close. | |

## What no mount can close

Each case rests on two facts. `fuse_file_mmap`, `io_submit`, `splice` and `copy_file_range` send no request before they use the kernel's size, and the `OPEN` before them is the same as one for plain reads. And the kernel has one size for each inode.

### An old end, with no gate or for an unseen caller

`fuse_direct_IO`, `generic_copy_file_checks` and `filemap_splice_read` return 0 at or beyond the size. With no gate nothing reaches the mount, and `fanotify_init` gives permission events only with `CAP_SYS_ADMIN` in the first user namespace.
So the size must be large enough before the call, and there are two ways to see to that.

- **Keep it far.** The mount does, except while another call needs it near: `generic_write_checks` takes an append's position and its test of `RLIMIT_FSIZE` from it, `generic_file_llseek` a seek's result, and `filemap_splice_read` the end of a page's data.
- **Have each write that makes the file longer wait for this node.** The mount does that for files that it knows to be mapped. For the others it would have to do so for every descriptor that can read, beside `>>`, a seek to the end or `ulimit -f`.
  That adds a round trip to each such node to ordinary appends and checkpoints (figures below). It would still fail on a node that is paused or cut off, whose size can then only be old or far.

To refuse such opens would forbid `tail -f` beside `>>`, and MPI-IO across nodes under a limit on file size.

An unseen caller's copy does stop at the gate, but `generic_copy_file_checks` has cut its length to 0 before `rw_verify_area`. Its event is the same as that of a plain read, so to refuse it is to refuse every read of a file that has grown.
A seen copy has one such case: its event is the same whether it began just before or after a write on its own node raised the size, and to refuse both would fail one thread's copy of what another has written.

### `SIGBUS` before the first fault

`filemap_fault` returns `SIGBUS` beyond the size before it asks for anything, and `fsnotify_mmap_perm` sends only pre-content events, which FUSE does not allow. So a mapping whose first touch is beyond the size is unknown to the mount.
To serve it, every open would need a watch, or the far size, which `losetup` and `finit_module` take for the truth. It is a refusal and gives no wrong byte. It needs a program that touches bytes beyond every size that it has been told.

### Zeros from a splice

`filemap_splice_read` takes its pages, and then reads the size, with no lock between. If the size rises there, it gives the last page's padding. The mount must serve that page to faults, or no program could run, and it must
let the size rise. An unseen splice sends the same `READ` as a fault. With no gate, a splice that finds a mapping's page sends nothing. Nor is the mount told when the splice has read the size.
So an unseen caller's fault starts no watch on the end: that would turn an early end, which `fstat` avoids, into zeros, which nothing avoids.

Linux has spliced from such files through the page cache since 6.5. Joanne Koong has posted a patch that uses `copy_splice_read` for `FOPEN_DIRECT_IO` (it is tagged `Fixes: 2cb1e08985e3`), which would end this case. Our 7.3 lacks it.

### A silent node that evicts late

A mapped page is read with no call, and only a process on that node can evict it. A node that is cut off and slow, or whose mount and watchdog are both dead, sends the servers exactly what a node without power does: nothing.
Writers must not wait for that one for ever, and any limit can be exceeded by a node that has no CPU.

## Pushing sizes: built roughly, and taken out

Only a push can reach a mount with no gate. In our first trial, each open for reading kept a long poll at one server of the file's first group, under a lease of 2.2 s. After each write the writer told that
server, and waited until every other mount had evicted its pages and raised its size, or had let its lease lapse. With no gate, 6 servers and a load average of about 80:

| | no push | push | push, reader's mount paused |
|---|---|---|---|
| stale pages in a mapping | 60 of 60 | 0 of 60 | **3 of 3** |
| `libaio` at the old end | 60 of 60 | 0 of 60 | **3 of 3** |
| slowest pair of writes | 19 ms | 24 ms | **1.6 s** |
| 8 mounts write slabs through `O_RDWR`, 1 MiB calls, MiB/s (three runs) | 222 to 260 | 178 to 207 | |
| the same in 47,008-byte calls | 24 to 30 | 17 to 20 | |

Every write then waits for the slowest mount that has the file open.

Our second trial used watches, on files of one group. Each open for reading watched the file to its end and beyond. At a notice the mount measured the file and raised the kernel's size, and only then let the write return.
With no gate, and one thread on the reading node:

| | no push | push | push, with a splice's pages left unwatched |
|---|---|---|---|
| copies that stopped at the old end | 200 of 200 | 0 of 200 | 0 of 200 |
| first splices **with zeros**, beside a node that truncates and rewrites | 0 of 3,424 | **4 of 2,401** | **2 of 4,734** |
| the same beside one that only appends | 0 of 1,168 | 0 of 1,218 | 0 of 1,290 |
| an append, median in ms | 1.3 | 3.4 | 3.8 |

It mends the early end, but it makes the mount itself the second call that K1 needs. `filemap_splice_read` reads the size after it has taken its pages, and holds no lock between the two, so nothing can order a push
against it. A store also makes `fuse_short_read` keep a size that is too large. The early end is certain and the zeros are rare. But the end is one that the file once had, and an `fstat` avoids it, while no program can avoid or
notice the zeros. So we took it out. It would also leave a mount that is cut off with the old size, for a size cannot be evicted as a page can.

## Test

`cli/tests/cluster/mounted/gate.rs`. Its `as_root_…` tests fail without the gate, except that of `ETXTBSY`, which fails with the gate alone. The race of a copy showed once in 300 without `rises.rs`.
Mappings are in `cli/tests/cluster/mounted/mappings.rs`. `sim/src/scenarios/watches.rs` has restarts, a replacement and a mount that is cut off. Watches are not in `testing/model/`.

## Cost

Median time of a plain read in µs, three runs in turn (6 servers, development profile, load average about 100):

| | with the gate | without |
|---|---|---|
| 4 KiB in sequence | 170 to 190 | 76 to 165 |
| 47,008 bytes in sequence | 185 to 256 | 82 to 129 |
| 4 KiB at random | 615 to 686 | 568 to 677 |
| 1 MiB in sequence | 1,206 to 1,587 | 1,124 to 2,062 |

Writes, and reads that go around the kernel, pay nothing. `--no-read-gate` turns it off.

A copy of a file that another node appends to every 10 ms was refused midway in 6 runs of 30. With `EPERM`, `cp` 9.1 then failed. With `ETXTBSY` it goes on by plain reads, and failed in none of 30.
A program that falls back only at its first call did fail: see [D50](D50-copy-refused-midway.md). Write leases no longer work: see [D51](D51-write-lease-stops-the-gate.md).

A read that must be measured fails if any of the file's groups cannot answer. For an unseen caller that is every read. `ETXTBSY` takes 2 s, because a close is reported late.

Medians in ms, one run each (6 servers in memory, load average about 400, a release build before and a development build after, so the cost is overstated):

| | before | after |
|---|---|---|
| overwriting 8 bytes that another node has mapped | 1.8 | 6.8 |
| touching a mapping of 8 MiB, in all | 78 | 210 |
| stale pages, of 299 | 299 | 0 |

Watches add two requests to the wire format. A mount that has pages sends about three renewals a second to each server that they came from. Page faults no longer get the client's read-ahead.
A mount that is paused, killed or cut off holds up the first write to its mapped bytes for 2.2 s. Programs that are run from a mount stand still while it is cut off, and read their pages again when a server restarts.
One whose file has been deleted gets `SIGBUS` if its mount loses its lease, because the file is then gone; before, it ran on for as long as it needed no new page.
A fault whose read takes more than 0.1 s is made again for as long as another node keeps overwriting those pages. The first `stat` after a mapped file has changed takes about three times as long.

If the kernel has dropped a page by itself and asks for it again in the instant of its eviction, the evicting thread waits for that read and cannot be killed. A mount that is killed just then would linger until `umount -f`.
We aimed 40 kills at that, and none hit it.
