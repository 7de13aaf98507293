# One kernel inode for each file, with a far size

## The problem

The kernel keeps a size for each file, and other nodes change the file without telling it. Three mechanisms made up for that, and each had holes:

- **Lanes** gave each writer its own kernel inode, because a write past the kept size takes the inode's lock alone. A name that leads to a new inode looks deleted to the kernel, so a bind mount over the file vanished, and
  the container's next write went to the real file.
- **A look at `/proc` for every write** found `RWF_APPEND`. For a caller that the mount may not trace, the append overwrote other nodes' bytes ([D4](bugs/D4-append-flags.md)).
- **Following each resizing thread in `/proc`** kept `stat` true during a truncate ([K1](bugs/K1-rare-stale-sizes-and-attributes.md)).

## The two rules

1. The kernel's size is far wherever that does no harm. An append is then known by its offset, no write extends the file, and no read stops early. A `stat` still gets the truth: the mount invalidates the inode before it
   answers, so the kernel passes the reply on and does not keep it.
2. A call that needs the true size first makes the kernel take it, under the inode's lock, or fails. The next request that holds the lock shows that the call is over.

`fuse/src/kernel/size/state.rs` has the decisions. [fuse.md](fuse.md) had rejected a large size twice, because a seek's reply can be dropped and a splice gives zeros. What has changed is that the mount no longer trusts a
reply: it reads the kernel's size back, and the far size ends at the first page read.

## Where the size is not far, and why

| Case | What a far size would do |
|---|---|
| A descriptor has `O_APPEND` | Each append would leave a position of 6 EiB, which only `ptrace` can correct. Under `ulimit -f`, `generic_write_checks` would raise `SIGXFSZ` before the mount heard of the write. |
| A page has been read | A splice would go on with zeros if the kernel dropped the short read, and a fault beyond the end would not give `SIGBUS`. |
| Root's mount, while the writers take turns anyway | `losetup`, `finit_module` and `stat --cached=always` take the kept size. And `make` and `fdopen` set `O_APPEND` after the open. |
| A writer has `ulimit -f` | `(echo; make) > log` would die of `SIGXFSZ`. Root's mount keeps several such writers parallel by holding them. Any other mount takes the risk for several, since a batch system may set the limit on all ranks. |

While the size is near, a write at that size is still ambiguous. The mount looks at its caller. If it cannot, it takes the append lock and measures. If the file ends there, both readings agree.
Our first plan was to refuse all others. But a rank that fills its slab in order sends exactly that request while other nodes write beyond it, so a write into a hole is taken for plain.

## What we got wrong on the way

- We meant to put the far size in the reply to a truncate. The kernel takes it before it clears `FUSE_I_SIZE_UNSTABLE`, and a `stat` in between would be given it. So a resize leaves the size near, and a mount that
  cannot trace has a thread of its own queue for the lock and raise it. This was found by reading.
- A constant far size would let a program lock its last page by a splice. The store that raises the size waits for that page, on a thread that reads requests. So the size is random.
- Lanes also kept the rename of a user at a limit from waiting for a stuck write under the mount's rename lock ([S21](bugs/S21-stuck-buffer-holds-the-rename-lock.md)). That rename now waits for its user's writes during its walk.
- A copy waited for its source's lock, to make the size far again after a resize. But the kernel holds the target's lock for the copy. So a copy within one file waited for itself until the deadline, and fsx never finished.
  Copies both ways between two files could do the same. Now only a source that has no writer is waited for: it can be no copy's target.
- An open for writing that found a seek or a resize under way repeated its `stat` until the size was near. If the next write had made it far again, that went on until the deadline. It now stops once the size need not fall.
- We missed that the kernel turns a lock's `SEEK_END` into an offset by its own size. Each node has its own far size, so two nodes' locks on a file's last bytes did not conflict. The mount now moves a range that starts within 1 TiB of a far size to the true end.
- The kernel checks `fallocate` against `ulimit -f` only beyond its own size, so the limit was not applied. The mount now checks it. What still shows is [D90](bugs/D90-far-size-shows.md).
- Not fixed: four threads made two random calls each on one file, among opens, writes, resizes, seeks and mappings. In 1,147 such rounds none hung, but five took 2 to 5 s. Each of those had an append, an open with `O_APPEND` or a resize.
  The likely cause, which was not checked, is that a write's answer waits its full 2 s for the size to fall. A later try of 672 such rounds, with splices for the mappings and at a load of 60 to 100, had none over 1.5 s.

## Writers before Linux 6.2

Those kernels hold the inode's lock alone through every write, whatever the size. So the mount answers at once, and holds the caller by `ptrace` until its bytes are on disk (`fuse/src/kernel/early_answers.rs`).
One test showed that lanes had a second use: with one inode, a stuck write kept another descriptor's `fsync` waiting. So on any kernel a write that has waited a second is answered in the same way, while several users are active.
At first any file with two writers was enough. But a held caller dies with its mount, and that killed fault tests whose stalled ranks should have got errors.
Holding only when `/proc` showed a waiting `fsync` still killed two of them. So a lone user's `fsync` now waits behind a stuck write, which it did not with lanes. That costs time, and the hold would cost the process.

The kernel then frees a shared file position early too. A second process's write could land first, or follow one that failed, and leave zeros. It now waits for the held write, and fails if that does.

## Measurements

All are of development builds with 5 servers, on a shared machine at a load of 60 to 90, so only large ratios mean anything. Calls are of 47,008 bytes, to one file through one mount.
This kernel has no `netem`, so the servers were slowed by stopping and resuming them.

Linux 7.3, with the servers stopped for 20 ms in every 25. Writes a second, in three runs taken in turn, with every byte read back:

| | lanes | one inode |
|---|---|---|
| 1 writer | 113, 205, 203 | 304, 199, 248 |
| 16 writers | 224, 224, 197 | 559, 521, 342 |
| 16 writers beside an `O_APPEND` descriptor, each held | 176, 228, 140 | 79, 81, 56 |

The last row is a loss. We had hoped that holding callers would also help a new kernel while the size is near. But a hold takes several thread hand-overs under the inode's lock, and on a busy machine that was slower
than one writer alone. So there such writers now simply take turns. That was not measured again.

Linux 6.1 in an emulated guest, with the servers stopped for 200 ms in every 204. Seconds for ten calls by each writer, one run each, with only the size checked:

| | lanes | one inode, callers held |
|---|---|---|
| 1 writer | 6.4 | 7.0 |
| 16 writers | 19.7 | 18.9 |

Writers that took turns would need about 16 times as long as one. With fast servers and busy processors, the hold may cost an old kernel more than lanes did. That needs a real machine.

## What it did not do

The mount has grown. Lanes, the extra byte for copies, the tracking of resizers and the look at each write are gone. But the size must be near for appenders and mappings, so the gate's work on sizes and the look at
an append's caller stay, and the hold is new.

## The other candidate: BPF notes

A program on the tracepoint `fuse_request_send` can note each write's flags. We did not build it again, and compare it by what it can do at best:

| | far size | BPF notes |
|---|---|---|
| `RWF_APPEND` on root's mount | known by its offset | known by a note |
| The same on a user's own mount, or in a container | known by its offset | no BPF there, so D4 stays |
| Kernels | any | the tracepoint is newer than 6.12; older ones need fentry, which our test kernel refuses |
| Writers side by side on one inode | yes, from 6.2 | no, so lanes stay |
| `libaio` and copies at an old end, with no gate | right | unchanged |
| The position after an append | needs `ptrace` | needs `ptrace` |
| New dependencies | none | libbpf, a BPF compiler |

Notes would be better in one case: an untraceable caller on a privileged mount, while the size is near.
