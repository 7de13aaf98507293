# D90. A few calls go by the far size

Status: open, while the size is far. The rest is fixed.

## How it showed

The same commands were run on a mount from before the [far size](../far-size.md), and on one with it. The file had 200 bytes, and was open and written on the same node.

| call | before | with the far size |
|---|---|---|
| `FIONREAD` at offsets 0 and 10 | 200, 190 | 0, -10 |
| `stat --cached=always` | 200 | about 7 × 10^18 |
| `(echo a; ulimit -f 100000; make) > log` | works | `SIGXFSZ` |
| `ulimit -f 100000; (echo a; make) > log 2> log` | works | `SIGXFSZ` |
| `ulimit -f 100000; (echo a; make) > log 2>&1` | works | works |

## Cause

The kernel answers the first two from its own size. `make` sets `O_APPEND` on its output with `fcntl`, and the kernel then checks its own size against the limit before it sends the write. The mount gets no request in any of these.

## Fix

- **The size is far only where nothing else would do.** A mount that traces its callers and has a gate leaves it near for a lone writer, and for processes that share one position. It looks at each of their writes, as `60e3e56` did.
  A writer with `ulimit -f` keeps it near even beside others, and they are then [held](../far-size.md#writers-before-linux-62) so that they still run in parallel. All rows above are as before on such a mount.
- **`FIONREAD` is right on every mount.** `do_vfs_ioctl` stores the size less the position in an `int`. So the low 32 bits of a far size now follow the near size, by one store after each write that extends the file.

Not chosen:

- A size that is only modestly ahead, for parallel writers. The kernel turns a lock's `SEEK_END` into an offset by its own size (`flock64_to_posix_lock`). The mount can recognise and correct an offset of 6 EiB, but not a modest one,
  so two nodes could both lock a file's last bytes.
- A near size for descriptors 1 and 2, or while the file has a reader. Each covers one program, and not the cause.

## What is left, and why no mount can avoid it

While the size is far, `AT_STATX_DONT_SYNC` shows it, and an append through a descriptor without `O_APPEND` at its open is refused under a finite limit, with `EFBIG` and `SIGXFSZ`. No byte is wrong or lost.

The kernel has one size S for an inode, and uses it in these places before the mount gets any request:

| function | its use of S |
|---|---|
| `fuse_update_get_attr` | With `AT_STATX_DONT_SYNC` it reports S. |
| `generic_write_checks` | An append's offset is S. If that reaches the caller's limit, it sends `SIGXFSZ`. |
| `fuse_write_flags` | The request has the descriptor's flags, and not `RWF_APPEND`. So an append and a plain write at offset S are the same request. |
| `fuse_dio_wr_exclusive_lock` | A write that ends beyond S takes the inode's lock alone. |
| `generic_copy_file_checks`, `fuse_direct_IO` | A copy, or an asynchronous read, stops at S. |

Neither `setrlimit` nor `fcntl(F_SETFL)` sends a request. So up to the call in question, the mount sees the same history whether the next call is one of the first two rows or one of the others, and must have chosen S already.
The first two need S to be the true size: any larger S fails under a limit just above the true size. The others need S to be larger:

- For a caller that the mount cannot see, the third needs S to be an offset that no plain write uses. The true end is the commonest offset of all. Guessing overwrites other nodes' bytes (D4), and refusing stops MPI-IO.
- Writers that grow a file run in parallel only if S is beyond all their ends. Holding them instead frees the lock only for the end of each call, so that is kept for writers that are known to have a limit.
- Another node may have made the file longer, so the last row gives a false end of file unless S is beyond any size that the file may have (D13).

The size is now far only in those three cases. Of the two harms, we take the one that changes no byte: statx(2) allows `AT_STATX_DONT_SYNC` an approximate answer, and the append fails with an error.

`FIONREAD` sends no request either, so it misses other nodes' changes whatever S is.

## Test

`cli/tests/cluster/mounted/appends.rs`: `as_root_a_limit_that_is_set_late_…`, `as_root_a_lone_writers_file_…` and `as_root_fionread_…`. `writers.rs`: `as_root_writers_with_a_limit_…`.

## Still open

Independent testing of the documented limits, by a model, at e16078b, counted the `SIGXFSZ` as a crash: it killed the third writer of a log of 1 KB, under a limit of 1 GiB. A near size ends it, but writers that grow a file would take turns, so measure a checkpoint first.
The kernel takes the inode's lock for a whole call before the first request, so a size that became far only at a large write would still make the other ranks wait for one rank's slab.

**So only logs keep a near size** (`fuse/src/kernel/size/logs.rs`). Writers of a log that neither append nor share a position must each begin at offset 0, which ranks hardly do. From the second such write on, the size is near, until a write leaves a gap or is over 64 KiB long.
That ends the case that was seen. It costs ranks that each write a header at offset 0 their first slab's parallelism.

The size is still far from the second open until just after the second writer's first write, for writers at offsets of their own, and on a blind mount.

We also measured a near size for all, by giving the writers a large `ulimit -f`, so that they are held. Eight ranks wrote 16 MiB each, at 2+2, on four busy cores:

| size | seconds |
|---|---|
| far | 0.64, 0.38, 0.45, 0.55 |
| near | 0.50, 0.43, 0.31, 0.78 |

That shows no difference, but nor does it show a checkpoint: the processors were the limit, and a call is held only for its last eight requests, so slabs of 1 GiB would take turns.
It would also put every write of a checkpoint under `ptrace`, where its caller [can die with the mount](EX9-held-writers-die-with-their-mount.md). We did not make that the default.

`as_root_a_log_that_several_writers_have_begun_…` in `mounted/appends.rs` and the first scene, [`d90_log.py`](../../testing/scenes/tests/d90_log.py), show the fix. `known_bug_d90_…` plays [`d90.py`](../../testing/scenes/tests/d90.py) for what is left.
