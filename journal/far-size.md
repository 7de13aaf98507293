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
| Root's mount, until the first write | `losetup` and `finit_module` take the kept size. And `make` and `fdopen` set `O_APPEND` after the open, which the first write shows in time. |
| The only writer has `ulimit -f` | `(echo; make) > log` would die of `SIGXFSZ`. With several writers we take that risk, since a batch system may set the limit on all ranks. |

While the size is near, a write at that size is still ambiguous. The mount looks at its caller. If it cannot, it takes the append lock and measures. If the file ends there, both readings agree.
Our first plan was to refuse all others. But a rank that fills its slab in order sends exactly that request while other nodes write beyond it, so a write that replaces only zeros is taken for plain.

## What we got wrong on the way

- We meant to put the far size in the reply to a truncate. The kernel takes it before it clears `FUSE_I_SIZE_UNSTABLE`, and a `stat` in between would be given it. So a resize leaves the size near, and a mount that
  cannot trace has a thread of its own queue for the lock and raise it. This was found by reading.
- A constant far size would let a program lock its last page by a splice. The store that raises the size waits for that page, on a thread that reads requests. So the size is random.
- Lanes also kept the rename of a user at a limit from waiting for a stuck write under the mount's rename lock ([S21](bugs/S21-stuck-buffer-holds-the-rename-lock.md)). That rename now waits for its user's writes during its walk.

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
