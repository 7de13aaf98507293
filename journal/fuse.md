# The FUSE mount

All figures are from Linux 7.3 on a shared machine of 32 cores. Nothing has been run on an older kernel: what is
said of those comes from reading about them.

## Ranks on one node took turns

Lanes have since been replaced by a [far size](far-size.md).

The kernel holds an inode's lock exclusively through any write that ends past its cached size, and through fsync. A
checkpoint file is not sized in advance, so every write of the highest rank, and most of the others', is such a write.

We tried three ways out on a scratch file system that threw the data away and answered each write after 10 ms. The
machine was idle. MiB/s, one mount, one run each:

| | 4 ranks, 1 MiB calls | 16 ranks, 1 MiB calls | 4 ranks, 47,008 bytes | 16 ranks, 47,008 bytes |
|---|---|---|---|---|
| nothing | 157 | 422 | 4.3 | 7.0 |
| an empty `FUSE_NOTIFY_STORE` at a huge offset, during each write | 156 | 417 | 4.3 | 4.3 |
| the same with one byte | 318 | 918 | 14.9 | 38.9 |
| a kernel inode for each writer (**lanes**) | 365 | 1,400 | 17.0 | 65.1 |
| nothing, but the file sized in advance | 361 | 1,345 | | |

- The empty store was our first guess, and does nothing: the kernel raises its size only if bytes were stored.
- With one byte it works, but falls short, probably because writers that chose the exclusive lock before the size rose
  still queue for it, as does each fsync. It needs `FOPEN_PARALLEL_DIRECT_WRITES`, so it would do nothing before
  Linux 6.2. And it tells the kernel a lie, which `O_APPEND`'s position, `copy_file_range` and mappings all use.
- Lanes tell no lie and need no recent kernel. They cost a second walk of the path for each writer after the first, a
  false `(deleted)` in `/proc`, and nothing for threads that share one descriptor. We chose them.

On the real system (12 servers at 200 Mbit/s, 4 mounts, 16 ranks, load average about 240; median of three, with the range):

| | with lanes | without |
|---|---|---|
| slabs in 1 MiB calls, MiB/s | 183 (176 to 212) | 154 (146 to 183) |
| interleaved 47,008-byte records | 32 (28 to 46) | 19 (8 to 21) |

Our first lanes measured the file at every lookup. The kernel holds the directory's lock over the lookups of an `O_CREAT`
open, and a measure waits behind the data of the ranks that have started: with 32 ranks on 2 mounts, the slowest open took
1.4 s of a 2.06 s checkpoint. We thought of never measuring at a lookup, but a wrong size on a shared inode would
truncate the pages of a running program. A fresh lane is nobody else's, so only that goes unmeasured, and once a file
has two writers every lookup gets one.

## A call of 1 MiB became two requests

From a buffer that is off a page boundary it spans 257 pages, and the kernel's limit is 256. The two requests go one after
the other: on the scratch file system, 186 MiB/s where aligned buffers gave 365. We cannot answer the first early and
join the two, for we cannot know that a second is coming. So root raises `fs.fuse.max_pages_limit` while it mounts.

It is the default because `malloc` gives such buffers, and because each stray tail is a record of its own, with three
copies and a header on every member. On a busy machine we could not see it pay. With capped links it gave 183
MiB/s against 199 without, and uncapped 252 against 236 (medians of three and of five), where runs of one setting
differed by up to two to one. On a quiet one it saves a fifth of the CPU: see [cpu.md](cpu.md).

## A seek to the end gave an old size

We had assumed that attributes which expire at once cannot be stale. But `lseek` uses the kernel's cached size, and the
kernel drops our reply if another has landed meanwhile, though that one was measured earlier. With four processes
calling `fstat` on the same mount, **343 of 2,000** seeks missed a write that had returned on another. A store to the page
cache is never dropped, so the mount now stores the file's true last byte before it replies: 0 of 2,000. A store cannot
lower a size, so the same race with a truncate needed [another cure](#a-seek-against-a-truncate). The store has since [lost its byte](bugs/A2-copies-need-the-last-byte.md).

## The kernel truncates after a failed asynchronous write

It cuts the file back to its cached size, and with it other nodes' slabs. The plan was to refuse a truncate that follows a
failed write. That is wrong twice: a program may truncate after `ENOSPC`, and a write from a bad address fails inside the
kernel, where we never see it. The two requests are alike to the bit, but a trace showed that every truncate that a
program asks for comes just after a `getxattr` of `security.capability` from the same thread, and the kernel's own does not.
That was not proof enough: [D1](bugs/D1-failed-async-write-truncates.md) has what replaced it.

## Killing a process that waits

The kernel reports only the first signal, and not which it was. Failing a write with `EINTR` because a timer fired would
break programs, and ignoring the report would miss a later SIGKILL. So slow requests poll their caller's `/proc` status.

To bound memory, we first let the reader threads block while the write budget was spent, since requests that are still
in the kernel can be killed there. But a dying process must have its closes answered, and those queued behind the writes:
with 96 writers and frozen servers, a killed process was still there after two minutes. Now, once the budget has not moved
for a second, writes wait in temporary files. Failing them instead would turn a short stall into errors.

## No caching of names

Names and attributes expire at once, so the kernel asks about each step of a path. A short time-out would save trips, but it
opens the race above to `stat` as well. At first each step was a request to the metadata service, and only the `getattr` that
follows a lookup was answered from that. [small-files.md](small-files.md) tells how a whole path became one request.

We counted requests in search of waste. `ls -l` of 500 files made 503 lookups, 1,007 `getattr` and 2 `getxattr` from inside
the directory, and 1,004, 1,507 and 2 through a path one directory deep. Our guess had been ACLs and labels, but the mount
refuses those without asking anyone, and `ls` stops at the first refusal.

## Calls that the kernel answers by itself

Asynchronous reads and `copy_file_range` return 0 at the kernel's cached size without sending a request. Tests across two
mounts (`mounted/growth.rs`) showed it: a copy of a file of 9 MiB ended, with success, after 100 bytes.

- **`io_uring`** polls a file before each read, and we had been refusing `poll`. Now a poll measures the file and stores
  its last byte. That is dear. Random reads a second, one at a time (12 servers, load average about 95, two runs), beside
  `libaio`, which takes the same path without the poll: 225 and 263 against 1,187 and 1,363 at 4 KiB; 185 and 191 against
  367 and 369 at 1 MiB. We chose the right answer. A descriptor with `O_NONBLOCK` is not polled.
- We do not skip the store when the size is the one stored last, as seeks once did: a truncate and an `fstat` may have
  lowered the kernel's in between.
- **A copy** that may have been cut off raises the size in the same way, so the next call goes on.
- **`libaio`, and a copy that starts beyond the size**, send nothing that we could answer or refuse. See
  [what cannot be closed](#a-read-that-starts-at-the-kernels-size).
- **`sendfile` and `splice`** were believed to bypass the page cache on new kernels. On 7.3 they do not, short of `O_DIRECT`:
  they gave overwritten bytes, even after an `fstat`. `FUSE_AUTO_INVAL_DATA` mends the last part, and the next section the rest.
- That test found a bug of our own. Raising the size exposed the zeros that pad a cached last page, so after a seek to the
  end `sendfile` gave **zeros in place of data**. Now the mount remembers the padding and stores the true bytes over it.
  Invalidating the page would be simpler, but makes the kernel drop the seek's reply.
- The same bug had a second door. A store of one byte at the start of the last page makes the kernel pad that page. We had
  allowed for it in a file of 1 byte, but not of 4,097 (`a_mapping_gives_no_padding_after_a_seek_has_found_a_new_end`).

## `sendfile` gave overwritten bytes

`fuse_splice_read` ignores `FOPEN_DIRECT_IO`, and a page that is up to date is served with no request. Only `O_DIRECT` in the
open file's flags sends a splice around the cache, and no reply can set that. Refusing is no way out: since reads go through iomap,
the kernel turns any error into `EIO`, and programs fall back only from the likes of `EINVAL`. (We read that in the source.)

But the caller sleeps while we answer, `/proc/TID/syscall` names its call and descriptor, and `pidfd_getfd` lends us its open file. So at
a splice's first request **the mount sets `O_DIRECT` itself**. From then on that file's splices are plain reads, and go by neither pages nor
size. Reaching into a caller is not pretty. The alternative, evicting after every read, would leave a window at every call, and
the size as it was. Read-ahead is now synchronous, so that whoever asks for pages is still there to be looked at.

The first pages must still be served, and another open file could find them. We built two ways to evict them (5 servers, load average 60 to 130):

| Wrong answers | before | evict by notification | evict by opening the file |
|---|---|---|---|
| `sendfile`, overwrite, `sendfile` on that descriptor, of 1,000 | 1,000 | 0 | 0 |
| the second on another descriptor, of 1,000 | 1,000 | 1, 2 | 3, 5 |
| 16 first splices at once after a truncate, of 960 | 0 | 382, then 0 with a wait added | 0 |
| an open's permission after a `chmod`, amid others' splices, of 300 | 0 | 25 | 0 |

A notification raises the inode's `attr_version`, so the kernel drops whatever is on its way: the short read that would have lowered its
size (it then sent zeros), a seek's size, an open's mode. An open empties the cache and drops nothing, so we chose that. We start it before
we answer, and it queues for the pages' locks. The few wrong answers that are left come, we believe, from its waiting for a core. No reply can close
that gap: the caller takes the pages and leaves without another request. A lease at the servers could, at a price to every overwrite. We did not build it.

The cost, in ms (median of seven, the two builds in turn, load average about 130, development profile):

| | before | after |
|---|---|---|
| plain reads of 64 MiB | 141 | 142 |
| 200 `stat` calls | 525 | 492 |
| running `perf --version` from the mount | 63 | 69 |
| touching a mapping of 64 MiB | 371 | 517 |
| Python's `shutil.copyfile` (`sendfile`) of 64 MiB | 384 | 773 |
| the same of 50 files of 20 kB | 905 | 1,217 |

The mount is now a caller of its own, and if it were killed while one of its threads waited for it, that thread would keep `/dev/fuse` open for
ever. So those threads give up all descriptors first. Our first such thread then woke a task, which writes to a descriptor, and the mount
aborted. In 60 kills under a storm of first splices, none hung.

The same look at the caller closed an old gap. The answer to a lookup was reused for 10 ms, so an `fstat` of an `O_PATH` descriptor missed a write at
the first try. Now it is reused only within the same system call.

## A seek against a truncate

With four threads in `fstat` it was wrong in 0 of 1,000 tries, and we had taken it for a race on paper. But the kernel applies a reply when its caller next
runs. With those threads starved of a core, **143 of 1,574** seeks gave the old size. Now, if the kernel's size is above the one that the seek has measured, the
mount calls `stat` on the caller's descriptor until it is not: 0 of 1,306. An old reply could still land after that look and raise the size, if the file had
both grown and been cut since the kernel last heard. We let that be, for a `stat` in every seek would double its cost, until a storm of the audit met it.
Staged, it was **16 of 400**. Now the mount first invalidates the attributes, which asks no server and makes the kernel drop every reply that is under way: 0 of 400.
The seek's own is dropped too, so this is done only where the mount can both lower and raise the size without it.

## A `stat` against a resize

While a thread is in `ftruncate` or `fallocate`, the kernel answers `stat` with its own size. We refreshed that before each resize, and listed the writes
that return during one as a narrow race. It is not narrow, for a truncate takes as long as several writes. Now a `stat` that finds a resize under way, and the
kernel's size wrong, repeats the refresh until it takes (`fuse/src/kernel/size/resizes.rs`). Writes missed of 500, with one resizing thread and with three:

| | before | after |
|---|---|---|
| `ftruncate` | 337 and 380 | 0 and 0, in four runs |
| `fallocate` | 51 and 107 | 0 and 0, in four runs |
| `truncate` by name, at first left out | 181 and 132 | 177 and 80 |

Such a `stat` is slower: amid endless growth and `fallocate`, medians of 5.0 to 7.4 ms against 1.3 to 1.5. Any other costs the same (304 to 386 µs against 388 to 427).

A truncate by name has no descriptor through which to see or refresh the kernel's size. So the mount now follows the caller's own path, through `/proc`.
If names lead to fresh lanes it need not, for the truncate has one to itself. With one to three truncating threads, in seven runs of 250 writes, `fstat`
had missed 79 to 132 and `stat` 98 to 178. In six runs both now missed none. A truncate by name pays for it: medians of 12.7 and 13.6 ms against 8.3 and 6.8 in the
two quietest runs (a debug build, at a load of about 150). A `stat` on its own costs the same.

We did not give every such truncate a lane instead. On paper it would lose `ETXTBSY`, leave this node's descriptors and mappings with the old size, and have
`/proc` call the file deleted. Nor could it help `ftruncate`, whose inode is the descriptor's.

We thought of three other cures, and built none. Waiting for the resize to end needs a sign of that, and `/proc` shows a thread that has yet to take our reply
just as one that has gone back to computing. A lock of ours around each resize would deadlock if, as we believe, `fallocate` probes under the inode's lock and
`ftruncate` before it. A store could land after the truncate, and undo it in the kernel.

## A read that starts at the kernel's size

`fuse_direct_IO` (for `libaio`), `generic_copy_file_checks` and `filemap_splice_read` each compare the offset with `i_size` and return 0 before anything reaches
the mount. There is nothing to answer or refuse. So the kernel must be made to ask first, or its size must be too large, or the writer must wait until every
reader's kernel has been told, which would put all readers on the path of a checkpoint. We built the first two, roughly, and threw them away:

| | as it is | `O_DIRECT` opens without `FOPEN_DIRECT_IO` | the same, without `FUSE_AUTO_INVAL_DATA` | size kept at 1 TiB |
|---|---|---|---|---|
| `libaio` with `O_DIRECT`, appends missed of 200 | 200 | 0 | 0 | 0 |
| without `O_DIRECT` | 200 | 200 | 200 | 0 |
| plain 4 KiB reads a second, with and without `O_DIRECT` | 1,173 and 1,214 | **413** and 1,436 | 821 and 814 | 1,749 and 1,801 |
| plain `O_DIRECT` read after a truncate to 100 bytes | 100 | 100 | **200** | 100 |
| a shared mapping of that descriptor | refused | **allowed** | **allowed** | refused |
| wrong seeks to the end amid `fstat`, of 300 | 0 | 0 | 0 | **300** |
| `sendfile` of a still file with zeros added, amid `fstat`, of 100 | 0 | 0 | 0 | **100** |

- Without `FOPEN_DIRECT_IO` the kernel asks for attributes before every read, and does not say that only the size is wanted. Told to ask only at the end of the
  file, it finishes a short direct read from the page cache.
- A size that is too large survives `fstat` only if the reply is dropped, and the notification that drops it also drops a seek's reply, and the short read that
  tells a splice where to stop. The kernel notes the version before we see the request, so no lock of ours can order them.

Each mends an early end of file in a rare call by harming a common one.

### A second attempt

We built three more, as roughly. Times are the range of three medians of 1,000 calls, the designs in turn (5 servers, load average about 55).

- **fanotify.** `FAN_ACCESS_PERM` holds every read before the kernel looks at the size. A watcher looked at the caller, and called `fstat` unless it was a plain
  read. Each event opens the file, and the mount answered those opens without asking anyone.
- **A lane for each open**, with a size of 1 TiB that is true only for a seek, and is raised again 100 µs later.
- **No `FOPEN_DIRECT_IO`**, only for an `O_DIRECT` open by a process that has an AIO context.

| Wrong answers of 200 | as it is | fanotify | a lane each | only with a context |
|---|---|---|---|---|
| `libaio` with `O_DIRECT` | 200 | 0 | 0 | 0 |
| the same, if `io_setup` comes after the open | 200 | 0 | 0 | 200 |
| without `O_DIRECT` | 200 | 0 | 0 | 200 |
| the same amid `fstat` | 179 | 6 | 13 | 184 |
| the same after a seek to the end | 200 | 0 | 20 | 200 |
| `copy_file_range` | 200 | 200 | 0 | 200 |
| a first `splice` | 200 | 0 | 0 | 200 |
| a seek amid `fstat` of other opens, and of its own | 0 and 0 | 0 and 0 | **3 and 143** | 0 and 0 |
| a first `sendfile` amid `fstat`, of 100 | 0 | 0 | **58** | 0 |
| where `RWF_APPEND` writes | the end | the end | **1 TiB** | the end |
| writing to a running program | `ETXTBSY` | **allowed** | **allowed** | `ETXTBSY` |
| a shared mapping with `O_DIRECT` | refused | refused | refused | **allowed** |
| a plain read of 4 KiB, µs | 447 to 493 | **501 to 704** | 430 to 538 | 407 to 555 |
| the same with `O_DIRECT` | 429 to 469 | **540 to 724** | 329 to 662 | **1,042 to 1,391** |
| through `libaio` | 417 to 482 | 1,023 to 2,498 | 350 to 610 | 997 to 1,070 |

- fanotify came closest, and a second `fstat` would probably mend its 6. But a copy's length is cut to the size before the event is sent. And the kernel decides whether a file
  will have events before it tells us of the open, so files cannot be picked then. Marking the whole mount and ignoring its events would let us pick them later, and cost
  plain reads nothing (363 to 419 µs), but that alone loses `ETXTBSY`. Picking is also a guess, since a context can be made at any time. It needs root, so it would replace nothing.
- A lane of its own does not help a descriptor that threads or children share. Worse, the kernel takes the offset of `RWF_APPEND` from its size, and does not tell us.
- The third mends one case in seven, and brings back the faults of the first attempt for those programs.

A copy has no hook of any kind before the comparison. Only a size that is too large can reach it, and that is the design that damages files. So this exception stayed,
until refusing such a copy was allowed. The mount now uses fanotify after all: see [D13](bugs/D13-kernel-answers-from-its-caches.md).
